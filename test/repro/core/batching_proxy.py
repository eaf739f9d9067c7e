"""A TCP proxy in front of colluding relays, which can forward their frames to chosen desks in batches."""
import asyncio
import threading
import time

from harness import BASE_GROUP_ID, run_nft

BASE_PROXY_PORT = 25000
# BATCH_INTERVAL_S is one sweep above silenceNoticeDelay, and half of silenceTimeout.
BATCH_INTERVAL_S = 4.28
# A temporary link is closed after 5 s.
MIN_REGULAR_LINK_AGE_S = 7


class Link:
    def __init__(self, writer):
        self.writer, self.opened_at, self.buffer, self.flush_at = writer, time.monotonic(), bytearray(), None

    def flush_buffer(self):
        if self.buffer:
            self.writer.write(bytes(self.buffer))
            self.buffer.clear()


class BatchingProxy:
    """Batches link_count regular links of each desk for which is_marked(desk) is true, in alternation."""

    def __init__(self, desks, colluders, link_count=2, interval=BATCH_INTERVAL_S):
        self.links, self.link_count, self.interval = {desk: [] for desk in desks}, link_count, interval
        self.is_marked = lambda desk: False
        routes = list(enumerate(((desk, relay) for desk in desks for relay in colluders), BASE_PROXY_PORT))
        run_nft("table ip proxy { chain output { type nat hook output priority -100;\n" + "\n".join(
            f"meta skgid {BASE_GROUP_ID + desk.index} tcp dport {relay.peer_port} redirect to :{port}"
            for port, (desk, relay) in routes) + "\n}\n}")
        threading.Thread(target=lambda: asyncio.run(self.serve_routes(routes)), daemon=True).start()

    def list_regular_links(self, desk):
        return [link for link in self.links[desk] if time.monotonic() - link.opened_at > MIN_REGULAR_LINK_AGE_S]

    async def serve_routes(self, routes):
        for port, (desk, relay) in routes:
            await asyncio.start_server(lambda *streams, desk=desk, relay=relay: self.forward_link(desk, relay, *streams), "127.0.0.1", port)
        while True:
            await asyncio.sleep(0.005)
            for desk in self.links:
                self.advance_batches(desk, time.monotonic())

    def advance_batches(self, desk, now):
        batched = self.list_regular_links(desk)[:self.link_count] if self.is_marked(desk) else []
        for link in self.links[desk]:
            if link not in batched:
                link.flush_at = None
                link.flush_buffer()
            elif link.flush_at is None:
                link.flush_at = now + self.interval * (batched.index(link) + 1) / len(batched)
            elif now >= link.flush_at:
                link.flush_at = now + self.interval
                link.flush_buffer()

    async def forward_link(self, desk, relay, desk_reader, desk_writer):
        try:
            relay_reader, relay_writer = await asyncio.open_connection("127.0.0.1", relay.peer_port)
        except OSError:
            return desk_writer.close()
        link = Link(desk_writer)
        self.links[desk].append(link)

        def buffer_data(data):
            link.buffer += data
            if link.flush_at is None:
                link.flush_buffer()

        async def copy_stream(reader, write):
            try:
                while data := await reader.read(65536):
                    write(data)
            except OSError:
                pass
            desk_writer.close()
            relay_writer.close()

        await asyncio.gather(copy_stream(desk_reader, relay_writer.write), copy_stream(relay_reader, buffer_data))
        self.links[desk].remove(link)
