"""The epochs' files in a folder's committed/, whether they are joined or not."""
import io
import struct

import zstandard

SEAL_BYTES = 16


def count_commits(folder):
    """The newest manifest is never joined."""
    return max((int(path.stem) + 1 for path in folder.glob("committed/*.manifest")), default=0)


def members(joined):
    """The name, offset and length of each file in it."""
    data = joined.read_bytes()
    offset = 8 + int.from_bytes(data[:8], "little")
    index = zstandard.ZstdDecompressor().stream_reader(io.BytesIO(data[8 + SEAL_BYTES:offset]))

    def number():
        return struct.unpack("<Q", index.read(8))[0]
    for _ in range(number()):
        name, length = index.read(number()).decode(), number()
        yield name, offset, length
        offset += length


def copies(folder, suffix):
    """The name, file, offset and length of each. Files of their own outrank the others, and come last."""
    for path in folder.glob(f"committed/*-{suffix[1:]}-*.joined"):
        yield from ((name, path, offset, length) for name, offset, length in members(path))
    for path in folder.glob(f"committed/*{suffix}"):
        yield path.name, path, 0, path.stat().st_size


def contents(folder, suffix):
    """By name. Nothing may be at work on the folder."""
    return {name: path.read_bytes()[at:][:length] for name, path, at, length in copies(folder, suffix)}


def damage(folder, epoch, suffix):
    """Flips a bit in each copy."""
    found = [copy for copy in copies(folder, suffix) if int(copy[0][:6]) == epoch]
    assert found
    for _, path, offset, length in found:
        with open(path, "r+b") as file:
            file.seek(offset + length // 2)
            byte, = file.read(1)
            file.seek(-1, io.SEEK_CUR)
            file.write(bytes([byte ^ 1]))
