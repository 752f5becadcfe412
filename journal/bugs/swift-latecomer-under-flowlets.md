# A late Swift flow took the link under flowlet routing

See [swift-collapses-on-its-next-flowlet](swift-collapses-on-its-next-flowlet.md), which has the same cause and fix.
