#include "files/secrets.hpp"

#include <elf.h>
#include <fnmatch.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"
#include "files/paths.hpp"
#include "files/survey.hpp"

namespace slowlight {
namespace {

constexpr const char* kSecretNames[] = {
    // Programs' own folders, which hold their credentials.
    ".aws", ".azure", ".config", ".docker", ".git", ".gnupg", ".kube", ".mozilla", ".password-store", ".pki",
    ".ssh", ".terraform.d", ".thunderbird", "keyrings",
    // What was typed.
    ".*history", ".*_history[.-]*", ".histfile", ".*hst", ".*_sessions", ".viminfo", "fish_history",
    // Environments.
    ".env", ".env[._-]*", ".envrc",
    // Keys, tokens and passwords.
    "id_dsa*", "id_ecdsa*", "id_ed25519*", "id_rsa*", "*.keytab", "*.kdbx", "krb5cc_*", "*.token",
    ".*[._-]token", ".*credentials*", "credentials.json", "credentials.toml", ".*passwd", ".*pass",
    ".*secrets", ".?authority", ".ICEauthority", ".authinfo*", ".boto", ".dockercfg", ".my*.cnf", ".netrc",
    ".npmrc", ".pypirc", ".s3cfg"};

// These may also be a program's plain settings.
constexpr const char* kSecretSettingsNames[] = {
    "*.env",         "*.env.local",  "secrets",     "*secrets.json",    "*secrets.toml",
    "*secrets.yaml", "*secrets.yml", "credentials", "credentials.yaml", "credentials.yml",
    "kubeconfig",    "*.tfstate",    "*.tfvars"};

constexpr std::string_view kBackupEndings[] = {"~", "#", ".bak", ".old", ".orig", ".save", ".swp", ".swo"};

// Enough for a chain of certificates before the key.
constexpr size_t kKeyFileBytesMax = 64 << 10;

// A line of PEM has 64.
constexpr size_t kKeyLineBytesMin = 40;

// What interpreters load without an argument's naming it.
constexpr std::string_view kSourceEndings[] = {".py",  ".js",  ".mjs", ".cjs", ".ts", ".rb", ".pl", ".pm",
                                               ".lua", ".php", ".tcl", ".sh",  ".R",  ".jl", ".exs"};

// Or is an editor's backup of such a file.
bool has_name_among(const Path& path, const auto& patterns) {
  const auto is_listed = [&](const std::string& name) {
    return std::ranges::any_of(patterns,
                               [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
  };
  const std::string name = path.filename();
  if (is_listed(name)) return true;
  return std::ranges::any_of(kBackupEndings, [&](std::string_view ending) {
    if (name.size() <= ending.size() || !name.ends_with(ending)) return false;
    const std::string stem = name.substr(0, name.size() - ending.size());
    return is_listed(stem) || ((stem[0] == '#' || stem[0] == '.') && is_listed(stem.substr(1)));
  });
}

bool starts_with_any(ByteView text, std::initializer_list<ByteView> starts) {
  return std::ranges::any_of(starts, [&](ByteView start) { return text.starts_with(start); });
}

// One sequence that fills the file, and starts with the version of PKCS 1, 8 or 12, or of SEC 1.
bool is_der_key(ByteView head, const std::function<Bytes(size_t)>& start) {
  using namespace std::string_view_literals;
  if (head.size() < 8 || head[0] != 0x30) return false;
  const auto byte = [&](size_t at) -> size_t { return static_cast<uint8_t>(head[at]); };
  const size_t length_bytes = byte(1) == 0x82 ? 2 : byte(1) == 0x81 ? 1 : 0;
  const size_t bytes =
      2 + length_bytes + (length_bytes == 2 ? byte(2) << 8 | byte(3) : byte(1 + length_bytes));
  const ByteView body = head.substr(2 + length_bytes);
  // An SNMPv3 message starts as PKCS 12 does, but lacks the identifier of PKCS 7.
  const bool is_pkcs_12 =
      body.starts_with("\2\1\3\x30") && body.find("\x2a\x86\x48\x86\xf7\x0d\1\7") != body.npos;
  const bool is_key =
      is_pkcs_12 || starts_with_any(body, {"\2\1\0\2"sv, "\2\1\0\x30"sv, "\2\1\1\4\x18"sv, "\2\1\1\4\x1c"sv,
                                           "\2\1\1\4\x20"sv, "\2\1\1\4\x30"sv, "\2\1\1\4\x42"sv});
  return is_key && start(bytes + 1).size() == bytes;
}

ByteView after_comments(ByteView text) {
  for (;;) {
    text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
    if (!text.starts_with('#')) return text;
    text.remove_prefix(std::min(text.find('\n'), text.size()));
  }
}

// As OpenVPN's profiles hold a key.
bool has_inline_key(ByteView text) {
  return text.find("\n<key>") != text.npos && text.find("\n</key>") != text.npos;
}

// But for empty lines and comments.
bool ends_with_pem_block(ByteView text) {
  for (;;) {
    text = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
    const ByteView line = text.substr(text.rfind('\n') + 1);
    if (!line.starts_with('#')) return line.starts_with("-----END ") && line.ends_with("-----");
    text.remove_suffix(line.size());
  }
}

// A program's source that holds a key neither starts nor ends as a key's file does, and stays a program.
bool is_key_text(ByteView head, ByteView text) {
  head.remove_prefix(std::min(head.find_first_not_of(" \t\r\n"), head.size()));
  if (starts_with_any(head, {"PuTTY-User-Key-File-", "AGE-SECRET-KEY-", "---- BEGIN SSH2 ENCRYPTED PRIVATE"}))
    return true;
  const ByteView first = after_comments(text);
  if (starts_with_any(first, {"Private-Key: (", "RSA Private-Key: (", "ED25519 Private-Key:"})) return true;
  if (!starts_with_any(head, {"# created: ", "{"}) &&
      !starts_with_any(first, {"-----BEGIN ", "Bag Attributes", "Certificate:"}) &&
      !ends_with_pem_block(text) && !has_inline_key(text))
    return false;
  return std::ranges::any_of(
      std::initializer_list<ByteView>{"PRIVATE KEY-----", "PRIVATE KEY BLOCK-----", "\nAGE-SECRET-KEY-"},
      [&](ByteView mark) { return text.find(mark) != text.npos; });
}

// A PEM block of a key, indented or quoted in any way. Text that only speaks of one lacks its body.
bool holds_pem_key(ByteView text) {
  constexpr ByteView kBase64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  for (const ByteView mark : {"PRIVATE KEY-----", "PRIVATE KEY BLOCK-----"}) {
    for (size_t at = text.find(mark); at != text.npos; at = text.find(mark, at + 1)) {
      const size_t dashes = text.rfind("-----", at);
      if (dashes == text.npos || !text.substr(dashes).starts_with("-----BEGIN ")) continue;
      ByteView body = text.substr(at + mark.size());
      body = body.substr(0, body.find("-----"));
      for (size_t run = 0; const char letter : body) {
        run = kBase64.find(letter) != kBase64.npos ? run + 1 : 0;
        if (run == kKeyLineBytesMin) return true;
      }
    }
  }
  return false;
}

// Takes from `mode` whoever lacks `right`, one of the others' bits. With an access list the group's bits are
// only a mask.
void restrict_to(mode_t& mode, const Path& path, mode_t right, gid_t group) {
  const struct stat status = status_of(path);
  const bool for_group = (status.st_mode & right << 3) != 0;
  if ((status.st_mode & right) != 0 && for_group) return;
  const bool has_list = lgetxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
  mode &= for_group && status.st_gid == group && !has_list ? 0640 : 0600;
}

// A pipe has no place, and is nobody else's.
mode_t mode_behind_links(const Path& original, const Path& place) {
  std::error_code no_place;
  const Path real = fs::canonical(original, no_place);
  return no_place ? 0600 : mode_for_copy(real, place);
}

}  // namespace

bool has_secret_name(const Path& path) { return has_name_among(path, kSecretNames); }

std::span<const char* const> secret_names() { return kSecretNames; }

bool has_secret_settings_name(const Path& file) { return has_name_among(file, kSecretSettingsNames); }

bool has_source_name(const Path& path) {
  return std::ranges::count(kSourceEndings, path.extension().native()) != 0;
}

Nature nature_of(const std::function<Bytes(size_t)>& start) {
  Elf64_Ehdr header{};
  const Bytes head = start(sizeof header);
  if (head.starts_with(ELFMAG)) {
    std::memcpy(&header, head.data(), head.size());
    return header.e_type == ET_EXEC || header.e_type == ET_DYN ? Nature::kBinary : Nature::kOther;
  }
  if (head.starts_with("#!")) return Nature::kScript;
  if (head.starts_with("Slow") && head.find('\0') == 5) return Nature::kRecord;
  if (is_der_key(head, start)) return Nature::kPrivateKey;
  if (head.find('\0') != head.npos) return Nature::kOther;
  const Bytes text = start(kKeyFileBytesMax);
  if (text.starts_with("<!doctype html>") && text.find("<title>Slowlight report<") != text.npos)
    return Nature::kReport;
  if (is_key_text(head, text)) return Nature::kPrivateKey;
  return holds_pem_key(text) ? Nature::kTextWithKey : Nature::kOther;
}

mode_t mode_for_copy(const Path& original, const Path& place) {
  const Path folder = fs::weakly_canonical(fs::absolute(place));
  const struct stat status = status_of(folder);
  const gid_t group = (status.st_mode & S_ISGID) != 0 ? status.st_gid : getegid();
  mode_t mode = 0644;
  restrict_to(mode, original, S_IROTH, group);
  std::error_code closed;
  const Path parent = fs::weakly_canonical(original.parent_path(), closed);
  for (Path above = closed ? original.parent_path() : parent;
       above.has_filename() && !is_within(folder, above); above = above.parent_path())
    restrict_to(mode, above, S_IXOTH, group);
  return mode;
}

bool is_open_to_all(const Path& file) { return (mode_behind_links(file, "/") & S_IROTH) != 0; }

void close_like(const Path& original, const Path& folder) {
  close_as(mode_behind_links(original, folder), original, folder);
}

void close_as(mode_t mode, const Path& original, const Path& folder) {
  if ((mode & S_IROTH) != 0) return;
  const struct stat status = status_of(fs::canonical(folder));
  const bool has_group_of_copies = (status.st_mode & S_ISGID) != 0 || status.st_gid == getegid();
  const mode_t closed = (mode & S_IRGRP) != 0 && has_group_of_copies ? S_IRWXO : S_IRWXG | S_IRWXO;
  if ((status.st_mode & closed) == 0 || chmod(folder.c_str(), status.st_mode & ALLPERMS & ~closed) == 0)
    return;
  throw InputError(
      "others may not read {}, but {} cannot be closed to them: {}. Choose another folder with -o.",
      original.string(), folder.string(), std::generic_category().message(errno));
}

}  // namespace slowlight
