"""Shifts CLOCK_REALTIME of single node processes, on x86-64. The program and the host's clock are unchanged.

Go ignores LD_PRELOAD, so this replaces clock_gettime in the child's private copy of the vDSO.
"""
import ctypes
import os
import struct
import time

from harness import BASE_GROUP_ID, require, stop_nodes

HOUR = 3600
PTRACE_TRACEME, PTRACE_DETACH, PR_SET_TIMERSLACK, AT_SYSINFO_EHDR = 0, 17, 29, 33
LIBC = ctypes.CDLL(None)
LIBC.getauxval.restype = ctypes.c_ulong


def compute_offset(second_of_hour):
    """Return the offset in seconds that moves the present to second_of_hour of the next hour."""
    return HOUR - int(time.time()) % HOUR + second_of_hour


def set_clock_offset(node, offset_seconds):
    """Step the wall clock of a node that start_with_offset has started."""
    function = getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime")
    function_offset = ctypes.cast(function, ctypes.c_void_p).value - LIBC.getauxval(AT_SYSINFO_EHDR)
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_seconds; end: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    with open(f"/proc/{node.process.pid}/maps") as maps:
        base = next(int(line.partition("-")[0], 16) for line in maps if "[vdso]" in line)
    with open(f"/proc/{node.process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(base + function_offset)
        memory.write(code)


def start_with_offset(node, offset_seconds):
    """Start node with a wall clock that is offset_seconds ahead."""
    require(os.uname().machine == "x86_64", "a clock offset needs x86-64")

    def prepare_child():
        LIBC.prctl(PR_SET_TIMERSLACK, 4_000_000, 0, 0, 0)  # With less slack, `node` executes itself again.
        LIBC.ptrace(PTRACE_TRACEME, 0, None, None)

    node.process = node.network.start_process([node.network.program, "node", "--config", node.config_path], node.log_path,
                                              group=BASE_GROUP_ID + node.index, preexec_fn=prepare_child)
    os.waitpid(node.process.pid, 0)  # The child stops at its execve.
    set_clock_offset(node, offset_seconds)
    LIBC.ptrace(PTRACE_DETACH, node.process.pid, None, None)


def restart_with_offset(nodes, offset_seconds):
    """Stop the running ones of nodes cleanly, start all with offset_seconds, and wait until they are ready."""
    stop_nodes([node for node in nodes if node.process and node.process.poll() is None])
    for node in nodes:
        start_with_offset(node, offset_seconds)
    nodes[0].network.wait_until_ready(nodes)
