#pragma once

#include <stdio.h>
#include <stdlib.h>

#define MUST(condition) \
  ((condition) ? (void)0 : (fprintf(stderr, "line %d: not so: %s (%m)\n", __LINE__, #condition), exit(1)))
