#!/usr/bin/env python3
"""P4: majority_step_allows_replays, but the 2 relays that must drop the repeated cells are killed and restart with the others.

--control has no step, so the repeated cells are late.
"""
from harness import run_script
from majority_step_allows_replays import run_scenario

run_script(lambda network, is_control: run_scenario(network, is_control, kills_survivors=True))
