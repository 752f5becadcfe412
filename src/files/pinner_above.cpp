// A program that takes ".." out of /experiment/../NAME by its spelling, as Python and shells do, is left with
// /NAME. That stands for a place above the experiment's folder if the machine lacks it, the experiment offers
// the place, and no other can be meant. Otherwise the run stops, or the miss names the place.
// Where the experiment foretells that this will not do, programs start from kDeepWorkingFolder instead.
#include "files/paths.hpp"
#include "files/pinner.hpp"

namespace slowlight {
namespace {

// Where /bin and the like lead.
constexpr const char* kMergedFolders[] = {"/usr/bin", "/usr/lib", "/usr/lib64", "/usr/sbin"};

// Whether programs come to `path` in the ordinary way too, so that a miss must stop no run: they search the
// merged folders and their host's own unasked, and a project that is /app may hold an /app/app.
bool is_ordinary(const Path& path, const Path& place) {
  const Path top = *path.relative_path().begin();
  return is_within_any(path, kMergedFolders) || Visibility::is_hosts_own(path) ||
         is_within(place, "/" / top / top);
}

[[noreturn]] void refuse_unclear(const Path& path, const Path& one, const Path& other) {
  throw Error(
      "a guest asked for {}, which may mean {} or {}, since shells and Python take \"..\" out of a path's "
      "text. Use `cd -P` or an absolute path, or rename one of them.",
      path.string(), one.string(), other.string());
}

}  // namespace

// The pin names the neighbour that decided it, if one did.
// An earlier release's run may have stored nothing of the folders above, which may be gone.
Pin Pinner::choose_depth() const {
  Pin pin{.path = std::string(kDeepTop)};
  const Path outer = visibility_.launch_folder().parent_path();
  if (!earlier_.empty() && !entries_.contains(outer) &&
      !originals_.entry(visibility_.real_path(outer)).exists())
    return pin;
  if (!policy_.needs_depth) pin.link_target = visibility_.shown_with_system_name(policy_);
  if (policy_.needs_depth || !pin.link_target.empty()) pin.kind = EntryKind::kFolder;
  return pin;
}

// Those that exist, the nearest first.
std::vector<Pinner::Meant> Pinner::places_meant_by(const Path& path) const {
  std::vector<Meant> meant;
  if (is_within(path, kWorkingFolder) || (Visibility::is_hosts_own(path) && path.parent_path() == "/"))
    return meant;
  const bool is_merged = is_within_any(path, kMergedFolders);
  if (!is_merged && !visibility_.is_passage(visibility_.real_path(path))) return meant;
  const Path below = is_merged ? path.lexically_relative("/usr") : path.relative_path();
  const Path& own = visibility_.launch_folder();
  for (Path above = own.parent_path(); above.has_filename(); above = above.parent_path()) {
    const Path place = above / below;
    const Path real = visibility_.real_path(place);
    // The way to the experiment's own folder is always offered, but where that lies must change no result.
    const bool is_on_own_way = place != own && (is_within(own, place) || is_within(place, own));
    if (is_on_own_way ? visibility_.is_asked_for(visibility_.real_path(above))
                      : visibility_.leads_to_offered(real)) {
      if (Visibility::is_hosts_own(path)) continue;  // programs reach it by the deep name
      const Pin pin = peek(place);
      if (pin.kind != EntryKind::kMissing || pin.link_target == contract::kWithheldMark)
        meant.push_back({place, pin.kind != EntryKind::kMissing});
    } else if (above == own.parent_path() || (path.parent_path() == "/" && !Visibility::is_private(above))) {
      const Originals::Entry& original = originals_.entry(real);
      if (original.exists() && original.change != Change::kAdded &&
          visibility_.sight(real, original.status) != Sight::kHidden)
        meant.push_back({place});
    }
  }
  return meant;
}

// Nothing if the machine has the path, or it can mean no other.
std::optional<Pin> Pinner::look_above(const Path& path) const {
  if (originals_.entry(visibility_.real_path(path)).exists()) return std::nullopt;
  const std::vector<Meant> meant = places_meant_by(path);
  if (meant.empty()) return std::nullopt;
  const auto offered = std::ranges::find_if(meant, &Meant::is_offered);
  if (offered == meant.end() || is_ordinary(path, offered->place)) {
    require_never_there(path, visibility_.real_path(path));
    return Pin{.path = path, .link_target = meant.front().place};
  }
  if (path.parent_path() != "/") refuse_unclear(path, offered->place, path);
  if (meant.size() > 1) refuse_unclear(path, meant[0].place, meant[1].place);
  return Pin{
      .path = path, .kind = EntryKind::kLink, .size = contract::kStandInSize, .link_target = offered->place};
}

// What a guest that lists this folder of the machine may have meant instead.
std::optional<Path> Pinner::missed_in_listing(const Path& path) const {
  const std::vector<Meant> meant = places_meant_by(path);
  const auto offered = std::ranges::find_if(meant, &Meant::is_offered);
  if (offered != meant.end() && !is_ordinary(path, offered->place))
    refuse_unclear(path, offered->place, path);
  return meant.empty() ? std::nullopt : std::optional(meant.front().place);
}

// To the listing of the root: what the experiment asks for in the folders above its own.
void Pinner::add_stand_ins(std::map<std::string, EntryKind>& names) const {
  const Path& own = visibility_.launch_folder();
  for (Path above = own.parent_path(); above.has_filename(); above = above.parent_path()) {
    const Path real = visibility_.real_path(above);
    const auto is_wanted = [&](const std::string& name) {
      return visibility_.is_asked_for(real / name) && !is_within(own, above / name);
    };
    if (!visibility_.is_asked_for(real) && std::ranges::none_of(visibility_.offered_in(real), is_wanted))
      continue;
    if (peek(above).kind != EntryKind::kFolder) continue;
    std::map<std::string, EntryKind> held;
    add_names(above, held);
    for (const auto& [name, kind] : held) {
      const Path path = Path("/") / name;
      if (is_wanted(name) && path != kWorkingFolder && !Visibility::is_hosts_own(path) &&
          visibility_.is_passage(path) && !originals_.entry(path).exists())
        names.emplace(name, kind);
    }
  }
}

}  // namespace slowlight
