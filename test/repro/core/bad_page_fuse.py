"""Mounts a FUSE copy of a file in which the reads of one 4 KiB page fail with EIO.

usage: bad_page_fuse.py MOUNT_POINT SOURCE_FILE PAGE_OFFSET
"""

import ctypes
import errno
import os
import struct
import sys

FORGET, GETATTR, OPEN, READ, RELEASE, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 2, 3, 14, 15, 18, 25, 26, 36, 42


def serve_file(mount_point, content, page_offset):
    size = len(content)
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=100000,user_id=0,group_id=0,allow_other".encode()
    if ctypes.CDLL(None).mount(b"bad_sector", mount_point.encode(), b"fuse", 0, options) != 0:
        sys.exit("mount failed")
    attributes = struct.pack("<6Q10I", 1, size, 8, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
    while True:
        try:
            request = os.read(device, 1 << 20)
        except OSError:
            return
        _, opcode, unique = struct.unpack_from("<IIQ", request)
        error_number, body = 0, b""
        if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
            continue
        elif opcode == INIT:
            body = struct.pack("<IIIIHHI", 7, 22, 0, 0, 0, 0, 65536)
        elif opcode == GETATTR:
            body = struct.pack("<QII", 3600, 0, 0) + attributes
        elif opcode == OPEN:
            body = struct.pack("<QII", 0, 1, 0)  # FOPEN_DIRECT_IO
        elif opcode == READ:
            offset, length = struct.unpack_from("<QI", request, 48)
            if page_offset <= offset < page_offset + 4096:
                error_number = errno.EIO
            else:
                body = content[offset:min(offset + length, page_offset if offset < page_offset else size)]
        elif opcode not in (RELEASE, FLUSH):
            error_number = errno.ENOSYS
        os.write(device, struct.pack("<IiQ", 16 + len(body), -error_number, unique) + body)


def install_bad_page(network, path, page_offset):
    """Replace the file at path by a link to a copy whose page at page_offset is unreadable."""
    from harness import require, wait_until
    mount_point = os.path.join(network.directory, os.path.basename(path))
    open(mount_point, "w").close()
    network.start_process([sys.executable, os.path.abspath(__file__), mount_point, path, str(page_offset)], mount_point + ".log")
    require(wait_until(lambda: os.path.getsize(mount_point), 10), "the FUSE file was not mounted")
    os.remove(path)
    os.symlink(mount_point, path)


if __name__ == "__main__":
    with open(sys.argv[2], "rb") as source_file:
        source_content = source_file.read()
    serve_file(sys.argv[1], source_content, int(sys.argv[3]))
