#!/usr/bin/python3
"""A closed loop of 100-byte calls with asyncio. Without arguments it is the server. Otherwise: HOST CALLS."""
import asyncio
import sys


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(100):
        writer.write(data)


async def main() -> None:
    if len(sys.argv) == 1:
        await (await asyncio.start_server(answer, "0.0.0.0", 7)).serve_forever()
    reader, writer = await asyncio.open_connection(sys.argv[1], 7)
    for _ in range(int(sys.argv[2])):
        writer.write(bytes(100))
        await reader.readexactly(100)

asyncio.run(main())
