#!/usr/bin/env python3
"""With the scope submit,read:1, a late retry of a credited payment reports unknown for ever.

Usage: scoped-token-retry-stays-unknown.py BINARY [--control]
--control uses the scope submit,read-all.
"""

import time

from common import (
    generate_operation_id,
    require_credentials,
    run_reproduction,
    start_network,
)


def reproduce(binary, is_control):
    options = ("--archives", 1, "--operation-ttl", "10s", "--outcome-retention", "20s", "--checkpoint-interval", "3s", "--savepoint-interval", "2s")
    with start_network(binary, *options) as network:
        require_credentials(network)
        shop = network.copy_client_directory("shop")
        scope = "submit,read-all" if is_control else "submit,read:1"
        network.run_command("credential", "issue", "shop", "--scope", scope, "--output", shop.directory / "api.token")
        time.sleep(2)
        operation_id = generate_operation_id()
        payment = ("pay", "--from", 1, "--to", 2, "--amount", 5, "--id", operation_id)
        shop.run_command(*payment)

        path = network.directory.parent / "payroll.csv"
        path.write_text("recipient,amount\n2,100\n3,200\n")
        for arguments in (("payroll", path, "--from", 1), ("chain", "subscribe", 1, 9)):
            result = shop.run_command(*arguments, check=False)
            print(f"related, not judged: exit {result.returncode}: {result.stderr.strip()}")
        print(f"subscribers of chain 9: {network.run_json('chain', 'show', 9).get('subscribers')}")

        time.sleep(23)
        shop.run_command("pay", "--from", 1, "--to", 3, "--amount", 1)
        time.sleep(6)
        receipt_status = shop.run_json("receipt", "--from", 1, "--id", operation_id)["status"]
        statuses = [shop.run_json(*payment, "--wait", wait, check=False).get("status") for wait in ("credited", "sent") * 2]
        return set(statuses) == {"unknown"}, f"expected the first outcome (receipt with the same token: {receipt_status}), got {statuses}"


run_reproduction(reproduce)
