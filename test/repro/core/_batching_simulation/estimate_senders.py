"""Names each channel's sender from the colluders' own marks and the first announcements. Argument: the export directory."""
import collections, functools, json, math, sys

SLOT_S = 2


@functools.cache
def is_marked(peer, slot):
    value = slot * 4096 + peer
    for _ in range(3):
        value = (value ^ value >> 31) * 0x9e3779b97f4a7c15 % 2**64
    return (value >> 32) % 10 != 0


def list_delays(peer, times):
    """Yield each interval and the part of it before the peer's first unmarked slot, in bins of 2 s."""
    for previous, arrival in zip(times, times[1:]):
        slot = int((previous + 1) // SLOT_S)
        while is_marked(peer, slot):
            slot += 1
        interval = arrival - previous
        yield min(int(interval // 7), 5), max(min(int((arrival - slot * SLOT_S) // 2), 16), 0)


arrivals = collections.defaultdict(dict)
for line in open(sys.argv[1] + "/observations.jsonl"):
    if line.startswith('{"header'):
        header = json.loads(line)["header"]
    elif line.startswith('{"message'):
        message = json.loads(line)["message"]
        if any(message["announced_ms"] or []):
            arrivals[message["tag"]][message["sequence"]] = message["hour"] * 3600 + min(filter(None, message["announced_ms"])) / 1000
suspects = [peer for peer in range(header["peers"]) if not header["colluders"][peer // 32] >> peer % 32 & 1]
senders = {entry["tag"]: entry["sender"] for entry in map(json.loads, open(sys.argv[1] + "/truth.jsonl"))}
channels = [(sender, [time for _, time in sorted(arrivals[tag].items())]) for tag, sender in senders.items()]
named_count = 0
for parity in (0, 1):  # The likelihoods come from the channels of other senders.
    true_counts, decoy_counts = collections.Counter(), collections.Counter()
    for sender, times in channels:
        if sender % 2 != parity:
            true_counts.update(list_delays(sender, times))
            for peer in suspects[:50]:
                decoy_counts.update(list_delays(peer, times))
    for sender, times in channels:
        if sender % 2 == parity:
            named_count += sender == max(suspects, key=lambda peer: sum(
                math.log((true_counts[key] + 1) / (decoy_counts[key] / 50 + 1)) for key in list_delays(peer, times)))
print(f"{named_count} of {len(senders)} channels named among {len(suspects)} suspects")
