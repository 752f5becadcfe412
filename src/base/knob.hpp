#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double value = getenv(name) ? atof(getenv(name)) : usual; return value; }())
