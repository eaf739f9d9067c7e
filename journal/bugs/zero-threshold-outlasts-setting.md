# Tokens stayed required after the threshold was restored

Found by an independent test of overload.

At `token_threshold_percent=0` the limiter's bucket never drained, so sparse tips counted as returning floods, whose timeout outlasted the setting. It now counts nothing at that threshold.

Test: `TestThresholdOfZeroLeavesNoStrictMode`.
