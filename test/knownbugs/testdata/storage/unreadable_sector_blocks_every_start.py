#!/usr/bin/env python3
"""One unreadable 4 KiB block must be repaired from peers, like a block with wrong content.

Usage: unreadable_sector_blocks_every_start.py BINARY [--control] [--table | --manifest]
The block is in the last segment of one log, or in the store's newest table or its MANIFEST. Needs cc.
With --control the block reads as zeros instead of failing with EIO.
"""
from cairn_harness import *

START_COUNT, READY_TIMEOUT_SECONDS = 2, 15


def run_test(network, is_control):
    injector = network.root / "bad_sector"
    subprocess.run(["cc", "-O2", "-o", injector, Path(__file__).with_name("bad_sector.c")], check=True)
    network.create("--chains", 100, "--partitions", 2, "--checkpoint-interval", "2s", "--savepoint-interval", "1s")
    network.start_nodes()
    network.run_command("load", "--rate", 100, "--duration", "3s")
    node = network.nodes[0]
    node.stop(signal.SIGTERM)
    pattern = "store/*.sst" if "--table" in sys.argv else "store/MANIFEST-*" if "--manifest" in sys.argv else "log-0/*.log"
    path = max(node.data.glob(pattern))
    offset = 8192 if path.suffix == ".log" else 0
    if is_control:
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes(min(4096, path.stat().st_size)))
    # A hard link names the damaged inode, so a file that replaces it is readable.
    os.link(path, network.root / "damaged")

    for _ in range(START_COUNT):
        node.start(() if is_control else (injector, network.root / "damaged", str(offset)))
        if wait_until(node.is_ready, READY_TIMEOUT_SECONDS):
            return False, f"expected a ready node with one bad block in {path.name}, got that"
        status, readiness = send_request(node.admin, "/readyz")
        errors = [line for line in node.read_log().splitlines() if "input/output error" in line]
        if not errors:
            raise SetupError(f"the node is not ready, and logs no EIO: {node.read_log()[-500:]}")
        print(status, readiness.strip(), f"{len(errors)} errors, first: {errors[0][:500]}", sep="\n", flush=True)
        node.stop(signal.SIGTERM)
    return True, f"expected a ready node with one bad block in {path.name}, got none in {START_COUNT} starts of {READY_TIMEOUT_SECONDS} s"


run_scenario(run_test)
