// Laboratory only: variants that take turns by the wall clock, the same on all machines.
#pragma once
#include <sys/resource.h>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <sstream>
#include <string>
#include <vector>
namespace slowlight::lab {
struct Variant { int warm = 1, spin = 0, cool = -1, nice = 0; std::string shape; };
inline double now() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }
inline const std::vector<Variant>& all() {
  static const std::vector<Variant> list = [] {
    std::vector<Variant> out;
    std::istringstream in(getenv("SLOWLIGHT_LAB") ? getenv("SLOWLIGHT_LAB") : "1 0 -1 0 any");
    for (Variant v; in >> v.warm >> v.spin >> v.cool >> v.nice >> v.shape;) out.push_back(v);
    return out;
  }();
  return list;
}
inline size_t index() {
  const uint64_t turn = now() / 1.5, n = all().size(), lap = turn / n;
  return ((lap % 2 ? turn % n : n - 1 - turn % n) + (lap * 2654435761u >> 7)) % n;
}
inline const Variant& get() { return all()[index()]; }
inline long ms() { return (long)(now() * 1e3) % 1000000; }
inline bool traces() { static bool does = getenv("SLOWLIGHT_LAB_TRACE"); return does; }
inline FILE* log() {
  static FILE* file = fopen(getenv("SLOWLIGHT_LAB_LOG") ? getenv("SLOWLIGHT_LAB_LOG") : "/dev/null", "a");
  return file;
}
}
