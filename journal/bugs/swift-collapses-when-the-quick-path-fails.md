# Swift kept the round trip of a path that had failed

See [swift-collapses-on-its-next-flowlet](swift-collapses-on-its-next-flowlet.md), which has the same cause and fix.
