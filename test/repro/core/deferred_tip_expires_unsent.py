#!/usr/bin/env python3
"""Among 1,000 members, deferred tips fail unsent at a restart after their first version has expired.

The set-up is that of withheld_tip_fails_before_expiry. The desks return after 24 hours, and restart an hour later.
--control omits that restart. test/repro/run needs REPRO_TIMEOUT_S=4500.
"""
from clocks import HOUR
from harness import run_script
from withheld_tip_fails_before_expiry import run_outages

run_script(lambda network, is_control: run_outages(network, [24 * HOUR] if is_control else [24 * HOUR, HOUR]))
