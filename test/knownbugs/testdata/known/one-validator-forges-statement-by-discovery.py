#!/usr/bin/env python3
"""One validator makes a verifying client accept a false statement, by listing its own address under another member's key.

Usage, from the project checkout: one-validator-forges-statement-by-discovery.py BINARY [--control]
A proxy makes validator-0 faulty. --control falsifies its statements, but not its list of nodes.
"""
from known_common import *


def run_scenario(network, is_control):
    program = network.get_path("address_client")
    subprocess.run(["go", "build", "-o", program, os.path.join(os.path.dirname(os.path.abspath(__file__)), "address_client.go")], check=True)
    network.start([])
    network.send_payment(1, 2, 250)

    def edit_row(row):
        return encode_fields((number, value + 70_000 if number in (6, 7) else value) for number, value in decode_fields(row))

    def edit_message(method, message):
        fields = list(decode_fields(message))
        if method == "StreamStatement":
            return encode_fields((number, edit_row(value) if number == 2 else value) for number, value in fields)
        if method != "GetNetwork" or is_control:
            return message
        members = [value for number, value in fields if number == 9 and b"validator-" in value]
        aliases = [proxy.address, proxy.address.replace("127.0.0.1", "localhost")]
        forged = [(9, encode_fields((number, alias.encode() if number == 3 else value) for number, value in decode_fields(member))) for member, alias in zip(members, aliases)]
        return encode_fields([field for field in fields if field[0] != 9] + forged)

    proxy = FaultyNodeProxy(network, "validator-0", edit_message)
    addresses = [proxy.address] + [network.get_address(f"validator-{index}", "api") for index in (1, 2, 3)]
    network_id = network.call_method("validator-1", "GetNetwork", {})["networkId"]
    amounts = subprocess.run([program, "statement", network_id, *addresses], stdout=subprocess.PIPE, text=True, check=True).stdout.split()
    if not amounts:
        raise SetupError("no client got a statement")
    return "70250" in amounts, f"expected the amount 250, got it {amounts.count('250')} times and 70250 {amounts.count('70250')} times"


run_main(run_scenario)
