# One unsignalled fence slowed all later requests

Each took 2 µs more until a completion came. The cause, the fix and the test are those of [the unsignalled writes](unsignalled-writes-grow-slower.md).
