// The fickle switch, free to take any port.
#define ANY_PORT 1
#include "fickle_switch.c"  // NOLINT(bugprone-suspicious-include): a switch is one file
