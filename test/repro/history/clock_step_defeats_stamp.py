#!/usr/bin/env python3
"""A client repeats two accepted submissions after 125 s, with their Idempotency-Key and Idempotency-Stamp.

Before the first repeat, the wall clock of that node alone steps back by 30 s, and before the second by 90 s in all.
--control leaves the clock alone. It needs x86-64; the host's clock is unchanged.
"""
import asyncio, base64, ctypes, http.client, json, os, struct, subprocess, sys
sys.dont_write_bytecode = True
from harness import read_log, require, run_script, send_request

PTRACE_TRACEME, PTRACE_DETACH, PR_SET_TIMERSLACK, AT_SYSINFO_EHDR = 0, 17, 29, 33
LIBC = ctypes.CDLL(None)
LIBC.getauxval.restype = ctypes.c_ulong


def set_clock_offset(node, offset_seconds):
    """Replaces clock_gettime in the private vDSO of node, which start_with_clock_patch has started."""
    function = getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime")
    function_offset = ctypes.cast(function, ctypes.c_void_p).value - LIBC.getauxval(AT_SYSINFO_EHDR)
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_seconds; end: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    with open(f"/proc/{node.process.pid}/maps") as maps:
        base = next(int(line.partition("-")[0], 16) for line in maps if "[vdso]" in line)
    with open(f"/proc/{node.process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(base + function_offset)
        memory.write(code)


def start_with_clock_patch(cluster, node, offset_seconds=0):
    def prepare_child():
        LIBC.prctl(PR_SET_TIMERSLACK, 4_000_000, 0, 0, 0)  # With less slack, `node` executes itself again.
        LIBC.ptrace(PTRACE_TRACEME, 0, None, None)

    require(os.uname().machine == "x86_64", "a clock offset needs x86-64")
    with open(node.log_file, "a") as log:
        node.process = subprocess.Popen([cluster.binary_directory + "/treecast", "node", "--config", node.config],
                                        stdout=log, stderr=log, env=cluster.environment, preexec_fn=prepare_child)
    os.waitpid(node.process.pid, 0)  # The child stops at its execve.
    set_clock_offset(node, offset_seconds)
    LIBC.ptrace(PTRACE_DETACH, node.process.pid, None, None)


async def submit_with_stamp(node, text, stamp):
    """Returns the HTTP status and the state or error code. text is also the key. Repeats the request after a busy answer."""
    for _ in range(15):
        connection = http.client.HTTPConnection("127.0.0.1", node.port + 1, timeout=70)
        connection.request("POST", "/v1/broadcasts?timeout=60s", text,
                           {"Authorization": "Bearer " + node.token, "Idempotency-Key": text, "Idempotency-Stamp": stamp})
        response = await asyncio.to_thread(connection.getresponse)
        body = json.loads(response.read())
        connection.close()
        if response.status != 429:
            break
        await asyncio.sleep(1)
    return response.status, body.get("error", body.get("state"))


async def run_scenario(cluster, is_control):
    *others, sender = cluster.nodes
    cluster.start_nodes(others)
    start_with_clock_patch(cluster, sender)
    require(not await cluster.wait_until_ready(cluster.nodes, 60), "the network is not ready after 60 s")
    stamp = (await send_request(sender, "GET", "/v1/status"))[1]["idempotency_stamp"]
    clock_offsets = {"first": -30, "second": -90}
    answers = await asyncio.gather(*(submit_with_stamp(sender, text, stamp) for text in clock_offsets))
    require(all(status == 201 for status, _ in answers), f"the submissions returned {answers}; expected 201")
    await asyncio.sleep(122)
    repeats = []
    for text, offset_seconds in clock_offsets.items():
        if not is_control:
            set_clock_offset(sender, offset_seconds)
        repeats.append(await submit_with_stamp(sender, text, stamp))
    await asyncio.sleep(5)
    payloads = [base64.b64decode(entry["payload"]).decode() for entry in await read_log(others[1]) if "payload" in entry]
    delivery_counts = [payloads.count(text) for text in clock_offsets]
    has_bug = delivery_counts != [1, 1] or any(status == 409 for status, _ in repeats)
    return has_bug, f"the repeats of two accepted tips got {repeats}; another node has delivered them {delivery_counts} times"


if __name__ == "__main__":
    run_script(run_scenario, 6)
