#!/usr/bin/env python3
"""O3: if a new desk's clock is corrected while it waits for its roster's activation, it starts that much later.

The desk's process alone has a clock that is 200 s fast at first. In the control it stays fast.
"""

import ctypes
import struct

from harness import require, run_test, wait_until

OFFSET_POSITION = 14  # in the code of start_with_clock_offset


def remove_clock_offset(process):
    libc = ctypes.CDLL(None)
    libc.getauxval.restype = ctypes.c_ulong
    function = getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime")
    function_offset = ctypes.cast(function, ctypes.c_void_p).value - libc.getauxval(33)
    with open(f"/proc/{process.pid}/maps") as maps:
        base = next(int(line.partition("-")[0], 16) for line in maps if "[vdso]" in line)
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(base + function_offset + OFFSET_POSITION)
        memory.write(struct.pack("<i", 0))


def test(network, is_control):
    network.activation_delay = "10s"
    network.create(3)
    network.clock_offset_s = 200
    desk = network.admit_desk("North", relay="no")
    require(lambda: "takes effect at" in str(desk.get_status()), 60, "a roster lists the desk")
    if not is_control:
        remove_clock_offset(desk.process)
    is_ready = bool(wait_until(desk.is_ready, 60))
    return not is_ready, f"the desk is ready within a minute: {is_ready}; it warns {desk.list_warnings()}"


run_test(test)
