// Release 0.1.0 knows no Greeting (dialer.hpp), and hangs up on one. A connection began with the service and
// the Channel's hello. This speaks just enough of that for the two ends to name their versions.
#pragma once

#include <functional>
#include <optional>

#include "transport/address.hpp"
#include "transport/channel.hpp"

namespace slowlight::transport {

// For a listener that has read `opening` in place of a Greeting. Tells such a dialer this end's version.
// Returns false if it was only ask_version() of this very version.
bool tell_version(Tcp::socket& socket, ByteView opening);

// After a listener has hung up without a word. Calls `refused` if it proves to be of another version.
void ask_version(const asio::any_io_executor& executor, const Tcp::endpoint& listener,
                 std::function<void(const std::string& cause)> refused);

}  // namespace slowlight::transport
