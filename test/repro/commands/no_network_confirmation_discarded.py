#!/usr/bin/env python3
"""O3: `recover --no-network` reports success, but has no effect while the directory node's majority score is still high.

Half of the relays are gone. The control runs the command once the service warns no_majority.
"""

from harness import SetupError, list_warning_codes, log, require, run_test, wait_until

RELAY_COUNT = 8
JOIN_TIMEOUT_S = 60


def test(network, is_control):
    def wait_until_no_majority():
        require(lambda: "no_majority" in list_warning_codes(network.get_health()), 150, "the service warns no_majority")
        log("the service warns no_majority")

    network.create(RELAY_COUNT - 1)
    for desk in network.desks[:RELAY_COUNT // 2]:
        desk.stop()
    log("half of the relays are stopped")
    require(lambda: "majority_unproven" in list_warning_codes(network.get_health()), 30, "the service warns majority_unproven")
    if is_control:
        wait_until_no_majority()
    log(network.run_operator("recover", "--no-network").stdout.strip())
    if not is_control and wait_until(lambda: not network.get_health()["ready"], 1.5):
        raise SetupError("the majority score fell before the service had read the confirmation")
    wait_until_no_majority()
    desk = network.admit_desk("replacement")
    is_admitted = bool(wait_until(desk.get_serial, JOIN_TIMEOUT_S))
    return not is_admitted, (f"the new relay was admitted within {JOIN_TIMEOUT_S} s: {is_admitted}; "
                             f"its first warning is {desk.get_status()['warnings'][0]}")


run_test(test)
