#!/usr/bin/env python3
"""Revoking a credential does not end its open call on the admin listener.

Usage: revoked-token-keeps-admin-call.py BINARY [--control]

The call is a 10 s execution trace, and the credential is revoked after 1 s. --control uses a WatchChain call on the API.
"""

import concurrent.futures
import http.client
import time

from api_common import Network, run_reproduction


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4) as network:
        token = network.issue_credential("contractor", "operate,read:1")
        network.require_authentication()
        node = network.nodes[0]
        if is_control:
            connection = node.open_stream("WatchChain", {"chain": 1, "follow": True}, token=token)
        else:
            connection = node.open_connection(address=node.admin_address)
            connection.request("GET", "/debug/pprof/trace?seconds=10", headers={"Authorization": "Bearer " + token})
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(lambda: len(connection.getresponse().read()))
            time.sleep(1)
            network.run_command("credential", "revoke", "contractor")
            revocation_time = time.monotonic()
            try:
                byte_count = future.result()
            except (OSError, http.client.HTTPException):
                byte_count = 0
        seconds = time.monotonic() - revocation_time
        return seconds > 4, f"expected the call to end within 1 s of the revocation, got {seconds:.1f} s and {byte_count} bytes"


run_reproduction(reproduce)
