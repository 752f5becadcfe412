// Where the launching machine keeps its software, which guests may read.
#include "files/paths.hpp"
#include "files/visibility.hpp"

namespace slowlight {
namespace {

// What anyone on the machine may read below these is visible.
constexpr const char* kSoftware[] = {"/bin", "/lib", "/lib32", "/lib64", "/nix", "/opt", "/sbin", "/usr"};

// The same for these entries of /etc, which belong to software. The rest describes the machine or its users.
constexpr const char* kSoftwareSettings[] = {"alternatives",
                                             "ca-certificates",
                                             "crypto-policies",
                                             "debian_version",
                                             "fonts",
                                             "gnutls",
                                             "java*",
                                             "ld.so.cache",
                                             "ld.so.conf*",
                                             "libibverbs.d",
                                             "locale.alias",
                                             "mime.types",
                                             "nginx",
                                             "openmpi",
                                             "os-release",
                                             "perl",
                                             "pki",
                                             "protocols",
                                             "python*",
                                             "services",
                                             "ssl",
                                             "terminfo",
                                             "ucx"};

// What a program in PREFIX/bin needs from PREFIX: a virtual environment, or an installation in a home folder.
constexpr const char* kPrefixParts[] = {"lib", "lib64", "libexec", "pyvenv.cfg"};

}  // namespace

bool is_software(const Path& path) {
  if (is_within_any(path, kSoftware) || path == "/etc") return true;
  return is_within(path, "/etc") && matches_any(*std::next(path.begin(), 2), kSoftwareSettings);
}

std::vector<Path> installation_of(const Path& folder) {
  std::vector<Path> parts;
  if (folder.filename() != "bin" || is_software(folder)) return parts;
  for (const char* part : kPrefixParts) parts.push_back(folder.parent_path() / part);
  return parts;
}

}  // namespace slowlight
