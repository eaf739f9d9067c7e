#!/usr/bin/env python3
"""After api_address has changed, a listener on the previous port forwards to the node. `send` runs with an outdated copy of the configuration.

With --control, `send` has the current configuration.
"""

import harness


def run_check(environment):
    node = environment.start_devnet()[1]
    outdated_config, previous_port = node.write_config(environment.get_path("outdated.toml")), node.port
    node.stop_process()
    node.port += 1000
    node.write_config(node.config, api_address=f"127.0.0.1:{node.port}")
    node.start_process()
    node.wait_until_ready()
    requests = []
    harness.Proxy(node.port, lambda connection, _: requests.append(connection.last_request) or True, previous_port)
    result = environment.run_command("send", "--config", node.config if environment.is_control else outdated_config, "a tip", text=True)
    tunnel_config = node.write_config(environment.get_path("tunnel.toml"), api_address=harness.Proxy(node.port).address)
    environment.run_command("send", "--config", tunnel_config, "a tip through a tunnel", check=True)
    has_token = any(node.token.encode() in request for request in requests)
    return has_token, f"the listener got the token: {has_token}; send exited with {result.returncode}: {result.stderr.splitlines()[-1]}"


harness.run_script(run_check)
