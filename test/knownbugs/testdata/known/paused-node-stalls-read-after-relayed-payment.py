#!/usr/bin/env python3
"""With DisableDiscovery, one paused node of four delays each read that follows a relayed payment by 10 s.

Usage, from the project checkout: paused-node-stalls-read-after-relayed-payment.py BINARY [--control]
--control omits the pause.
"""
import hmac

from known_common import *


def run_scenario(network, is_control):
    program = network.get_path("address_client")
    subprocess.run(["go", "build", "-o", program, os.path.join(os.path.dirname(os.path.abspath(__file__)), "address_client.go")], check=True)
    network.start([], "--relay-chains", 9, archive_count=0)
    owner_seed = bytes.fromhex(tomllib.load(open(os.path.join(network.directory, "keyring.toml"), "rb"))["owner_seed"].split(":")[-1])
    environment = dict(os.environ, OWNER_SEED=hmac.digest(owner_seed, b"owner" + (1).to_bytes(8, "big"), "sha256").hex())
    addresses = [network.get_address(f"validator-{index}", "api") for index in range(4)]
    network_id = network.call_method("validator-1", "GetNetwork", {})["networkId"]
    if not is_control:
        network.apply_fault("pause", "--validators", 3)
    network.send_payment(3, 4, 1)
    output = subprocess.run([program, "relay", network_id, *addresses], env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout
    return min(map(float, output.split())) > 4, f"expected reads within 4 s, got these seconds: {output.split()}"


run_main(run_scenario)
