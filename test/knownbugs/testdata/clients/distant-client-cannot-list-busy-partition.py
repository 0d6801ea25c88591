#!/usr/bin/env python3
"""`statement --all` fails on a healthy, busy network if the client's distances to the validators differ.

Usage: distant-client-cannot-list-busy-partition.py BINARY [--control]
TCP proxies add round-trip times of 20, 100, 180 and 260 ms to the client's connections. --control omits the load.
"""

import datetime
import subprocess
import time

from common import DelayProxy, SetupError, run_reproduction, start_network

DELAYS_MS = (20, 100, 180, 260)


def reproduce(binary, is_control):
    with start_network(binary, "--chains", 20, "--partitions", 3, "--initial-balance", 10**9) as network:
        distant = network.copy_client_directory("distant")
        nodes_path = distant.directory / "nodes.toml"
        for address, delay_ms in zip(network.list_api_addresses(), DELAYS_MS):
            nodes_path.write_text(nodes_path.read_text().replace(address, DelayProxy(address, delay_ms / 1000).address))
        network.run_command("pay", "--from", 1, "--to", 2, "--amount", 1)
        period_end = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
        load = None if is_control else subprocess.Popen(
            network.build_command("load", "--rate", 600, "--duration", "300s"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            errors = []
            for index in range(8):
                start = time.monotonic()
                result = distant.run_command("statement", "--all", distant.directory / f"export-{index}", "--to", period_end, check=False)
                print(f"exit {result.returncode} after {time.monotonic() - start:.1f} s: {result.stderr.strip()[-200:]}")
                if result.returncode:
                    errors.append(result.stderr.strip())
                    break
            if load and load.poll() is not None:
                raise SetupError("the load ended early")
        finally:
            if load:
                load.kill()
                load.wait()
        return bool(errors), f"expected 8 exports, got the failures {errors}"


run_reproduction(reproduce)
