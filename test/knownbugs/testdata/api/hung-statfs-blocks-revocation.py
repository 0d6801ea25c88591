#!/usr/bin/env python3
"""While statfs of the data directory hangs, a node applies no revocation and keeps serving the revoked token.

Usage: hung-statfs-blocks-revocation.py BINARY [--control]

strace delays the node's statfs calls, as an unreachable network file system does. --control omits the delay.
"""

import subprocess
import time

from api_common import ApiError, Network, run_reproduction

WAIT_SECONDS = 15


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4) as network:
        token = network.issue_credential("shop", "read:1")
        network.require_authentication()
        node = network.nodes[0]
        injection = [] if is_control else ["-e", "inject=statfs,fstatfs:delay_enter=60s"]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.pid), "-e", "trace=statfs,fstatfs", *injection])
        try:
            time.sleep(6)
            if tracer.poll() is not None:
                raise RuntimeError(f"strace exited with {tracer.returncode}")
            network.run_command("credential", "revoke", "shop")
            time.sleep(WAIT_SECONDS)
            try:
                answer = "balance " + node.call_method("GetChain", {"chain": 1}, token=token)["chain"]["balance"]
            except ApiError as error:
                answer = error.reason
        finally:
            tracer.kill()
            tracer.wait()
        return answer.startswith("balance"), f"{WAIT_SECONDS} s after the revocation: expected UNAUTHENTICATED, got {answer}"


run_reproduction(reproduce)
