#!/usr/bin/env python3
"""A repeated pay --id reports unknown for ever, although the history shows that the payment expired.

Usage: expired-payment-stays-unknown.py BINARY [--control]
--control omits the payer's later payment, whose outcome leaves the state.
"""

import time

from common import (
    SetupError,
    generate_operation_id,
    run_reproduction,
    start_network,
    wait_until,
)


def reproduce(binary, is_control):
    options = ("--archives", 1, "--operation-ttl", "10s", "--outcome-retention", "20s", "--checkpoint-interval", "3s", "--savepoint-interval", "2s")
    with start_network(binary, *options) as network:
        operation_id = generate_operation_id()
        payment = ("pay", "--from", 1, "--to", 2, "--amount", 5, "--id", operation_id)
        # The caller has stored the ID and crashed before it submitted the payment.
        if not is_control:
            network.run_command("pay", "--from", 1, "--to", 3, "--amount", 1)
        time.sleep(12)
        if (first_status := network.run_json(*payment, check=False).get("status")) != "expired":
            raise SetupError(f"the first status is {first_status}, expected expired")
        time.sleep(12)
        network.run_command("pay", "--from", 1, "--to", 3, "--amount", 1)
        time.sleep(6)
        lookup = ("receipt", "--from", 1, "--id", operation_id)
        wait_until(lambda: "expired" in network.run_command(*lookup, check=False).stderr, 20, "receipt reports the expiry")
        print(network.run_command(*lookup, check=False).stderr.strip())
        statuses = []
        for _ in range(5):
            statuses.append(network.run_json(*payment, check=False).get("status"))
            time.sleep(1)
        return "expired" not in statuses, f"expected the first outcome, expired, which receipt also finds in history; got {statuses}"


run_reproduction(reproduce)
