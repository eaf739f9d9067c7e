"""A site with the operator's host and one relay is cut off and lost, and a standby takes over."""

import os
import signal

from harness import list_warning_codes, log, require, wait_until
from partition import edit_site_firewall, start_at_site, use_service_group


class Failover:
    def __init__(self, network, has_single_directory=False):
        """Creates the network and its backup. Only with has_single_directory can the site release a roster."""
        use_service_group(network)
        edit_site_firewall("mark")
        network.create(6)
        self.network = network
        self.site_relay, *self.relays = network.desks
        self.has_single_directory = has_single_directory
        if not has_single_directory:
            network.appoint_directories(self.relays)
        self.desk = network.admit_desk("North", "no")
        self.site_relay.stop()
        start_at_site(self.site_relay)
        network.wait_until_settled()
        self.backup_directory = os.path.join(network.root, "backup")
        network.run_operator("backup", self.backup_directory)
        self.common_serial = None

    def partition_site(self):
        edit_site_firewall("-A")
        self.common_serial = self.relays[0].get_serial()

    def start_standby(self):
        require(lambda: all(relay.get_serial() == self.common_serial for relay in self.relays), 0, "no roster has crossed the cut")
        self.network.stop_service(signal.SIGKILL)
        self.network.restore_backup(self.backup_directory)
        self.site_relay.stop()  # The standby has the site's port, so the relay stays away by being down.
        edit_site_firewall("-D")
        self.network.start_service()
        self.network.run_operator("recover")
        if self.has_single_directory:
            self.network.appoint_directories(self.relays)

    def has_desk_read_new_tip(self):
        require(lambda: self.relays[0].send_tip("for members only", 60)[0] == 201, 90, "a member sends")
        return bool(wait_until(lambda: "for members only" in self.desk.list_payloads(), 30))

    def check_revocation_after_return(self):
        """Revokes the desk, starts the site's relay, and returns (has_bug, summary)."""
        network, desk = self.network, self.desk
        network.run_operator("revoke", desk.name)
        network.wait_until_settled(self.relays)
        require(lambda: desk.send_tip("after the revocation")[0] == 403, 10, "the desk is revoked")

        self.site_relay.start()
        wait_until(desk.is_ready, 60)
        has_read = self.has_desk_read_new_tip()
        status = desk.send_tip("after the relay's return", 60)[0]
        log(f"operator: {list_warning_codes(network.get_health())}")
        return has_read or status != 403, f"the revoked desk read a new tip: {has_read}; its own tip got {status}"
