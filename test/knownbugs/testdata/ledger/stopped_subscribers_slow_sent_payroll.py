#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]

`cairn payroll` pays 10,000 rows to running chains through a relay with 8 subscribers, of which 6 are stopped.
The payroll must be credited within 45 s. With --control, no subscriber is stopped.
"""
from ledger_common import run_script
from relay_common import HEALTHY_NODE, RELAY, add_subscribers, create_network

PAYER = 10


def check_behavior(binary, is_control):
    with create_network(binary) as network:
        add_subscribers(network, 8, 0 if is_control else 6)
        path = network.root / "payroll.csv"
        path.write_text("recipient,amount,via\n" + "".join(f"{500 + index % 1500},1,{RELAY}\n" for index in range(10_000)))
        result = network.run_command("payroll", path, "--from", PAYER, "--timeout", "45s", check=False)
        undelivered_count = int(network.get_chain(PAYER, HEALTHY_NODE).get("outboxMessages", "0"))
        return result.returncode != 0 and undelivered_count > 0, (
            f"expected a credited payroll, got exit status {result.returncode} and {undelivered_count} messages in the payer's outbox")


if __name__ == "__main__":
    run_script(check_behavior)
