#!/usr/bin/env python3
"""A desk whose downlink is 1.6 times the traffic falls ever further behind after a 45 s stop, if the tips continue channels.

33 relays carry 30 tips/s of 4 KiB in 224 channels. --control does not stop the desk.
"""
import slower_downlink_collapses as scenario
from harness import run_script

scenario.TIPS_PER_SECOND, scenario.DOWNLINK_KBIT_PER_SECOND, scenario.OUTAGE_SECONDS, scenario.CHANNEL_COUNT = 30, 1600, 45, 224
run_script(scenario.run_scenario)
