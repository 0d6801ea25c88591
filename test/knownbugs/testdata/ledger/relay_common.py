"""Set-up of a relay whose subscribers are partly stopped."""
import time

from ledger_common import (
    KIND_APPROVE_SUBSCRIBER,
    KIND_SUBSCRIBE,
    Network,
    encode_uvarint,
)

RELAY, HEALTHY_NODE = 1, 2


def create_network(binary):
    return Network(binary, "--chains", 2000, "--relay-chains", RELAY, "--cores-per-node", 1)


def add_subscribers(network, subscriber_count, stopped_count):
    """Subscribe chains from 100 on to RELAY, and stop the first stopped_count on validators 0 and 1."""
    subscribers = range(100, 100 + subscriber_count)
    network.execute_operations([network.sign_operation(RELAY, KIND_APPROVE_SUBSCRIBER, encode_uvarint(chain)) for chain in subscribers])
    network.execute_operations([network.sign_operation(chain, KIND_SUBSCRIBE, encode_uvarint(RELAY)) for chain in subscribers])
    network.run_command("localnet", "wait", "--drained", "--timeout", "30s")
    for chain in subscribers[:stopped_count]:
        network.inject_fault("fail-writes", "--chain", chain, "--probability", 1, "--validators", "0,1")
        network.call_method(HEALTHY_NODE, "CheckpointChain", {"chain": str(chain)})
        time.sleep(1)
    if len(network.search_logs("chain is unavailable")) < 2 * stopped_count:
        raise RuntimeError(f"fewer than {stopped_count} chains stopped on two validators")


def list_chains(network, partition, start, count):
    return [chain for chain in range(start, start + 10 * count + 20) if network.get_partition(chain) == partition][:count]
