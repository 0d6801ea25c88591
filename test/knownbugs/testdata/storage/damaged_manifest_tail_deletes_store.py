#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]

A restored validator stops cleanly. One bit of the last record of its Pebble MANIFEST is then flipped. The next start
must report the damage and delete no intact extent. --control flips one bit in the first record instead.
"""
from cairn_harness import *


def run_test(network, is_control):
    network.create("--chains", 200, "--state-bytes", "20MB", "--prune", "--savepoint-interval", "20s")
    victim = network.nodes[0]
    network.start_nodes()
    victim.stop()
    victim.wipe_data()
    network.start_nodes([victim])
    network.submit_operations([network.sign_transfer(1, [2])])
    victim.stop(signal.SIGTERM)
    store = victim.data / "store"
    extent_files = {path.name: open(path, "rb") for path in store.glob("*.extent")}
    if not extent_files:
        raise SetupError("the restore wrote no extent")

    path = max(store.glob("MANIFEST-*"))
    content, offsets = bytearray(path.read_bytes()), [0]
    # A record starts with a checksum (4 bytes), its length (2) and its type (1).
    while (end := offsets[-1] + 7 + int.from_bytes(content[offsets[-1] + 4:offsets[-1] + 6], "little")) < len(content):
        offsets.append(end)
    print(f"{path.name} has {len(content)} bytes, and records at {offsets}")
    content[offsets[0 if is_control else -1] + 8] ^= 1
    path.write_bytes(content)
    network.start_nodes([victim])
    time.sleep(2)

    log = victim.read_log()
    is_reported = bool(re.search("corrupt|damaged", log))
    deleted_count = sum(os.fstat(file.fileno()).st_nlink == 0 for file in extent_files.values())
    return not is_reported and deleted_count > 0, (
        f"expected a report of the corruption and no deleted extent, got reported: {is_reported}, set aside: {any(store.glob('set-aside-*'))}, "
        f"deleted extents: {deleted_count} of {len(extent_files)}, restored from peers: {'restoring from peers' in log}")


run_scenario(run_test)
