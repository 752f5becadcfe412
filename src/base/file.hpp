// Whole-file reads and writes. Each throws Error, naming the path and the cause.
#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.hpp"
#include "base/fd.hpp"

namespace slowlight {

namespace fs = std::filesystem;
using Path = fs::path;

// Adds O_CLOEXEC. A new file gets the mode 0666, less the umask.
Fd open_file(const Path& path, int flags);

// `path` names the descriptor in an error.
void write_all(const Fd& fd, ByteView bytes, const Path& path);

// A file system that caches writes, such as NFS, may report their failure only here.
void close_written(Fd fd, const Path& path);

Bytes read_file(const Path& path);

// Readers see the old content or the new, never a part. Not durable across a power cut.
void replace_file(const Path& path, ByteView bytes);

// The same, and only its owner can ever read it.
void replace_private_file(const Path& path, ByteView bytes);

// Whether others may not read a file, or list and enter a folder, of this type and mode.
bool is_closed_mode(uint64_t mode);

// The same, and once it returns the new content survives a power cut.
void replace_file_durably(const Path& path, ByteView bytes);

// The same, and on ext4 and XFS nobody sees the new content before it would survive. Until then readers may
// get `stand_in`, or go on from that to `bytes`. So the two differ only in one early word and a last blank.
void replace_file_once_durable(const Path& path, ByteView bytes, ByteView stand_in);

// Removes what a process left that died in one of those.
void remove_drafts_of(const Path& path);

// All below a folder, at any depth, with folders before what they hold. It follows no link.
void walk_tree(const Path& folder, const std::function<void(const Path&, fs::file_type)>& visit);

// Makes a folder, all that it holds and its own name survive a power cut.
void sync_tree(const Path& folder);

}  // namespace slowlight
