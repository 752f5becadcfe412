#include "cluster/run/copy_tree.hpp"

#include "base/room_wait.hpp"
#include "base/short_path.hpp"

namespace slowlight {

void copy_tree(const Path& from, const Path& to) {
  RoomWait::make_folders(to);
  walk_tree(from, [&](const Path& path, fs::file_type type) {
    const Path copy = to / path.lexically_relative(from);
    if (type == fs::file_type::directory) {
      RoomWait::make_folders(copy);
      std::error_code no_modes;
      return fs::permissions(ShortPath(copy).path(), fs::status(ShortPath(path).path()).permissions(),
                             no_modes);
    }
    RoomWait::change(copy, [&](std::error_code& error) {
      fs::remove(ShortPath(copy).path(), error);  // what the last try has left
      fs::copy(ShortPath(path).path(), ShortPath(copy).path(), fs::copy_options::copy_symlinks, error);
    });
  });
}

}  // namespace slowlight
