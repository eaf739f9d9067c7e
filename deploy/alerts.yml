# Prometheus alert rules for "treecast operator serve", scraped as the job treecast-operator.
groups:
  - name: treecast
    rules:
      - alert: TreecastFaultBoundExceeded
        expr: treecast_operator_fault_ratio > treecast_operator_fault_bound_ratio
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of relays are offline or drop cells, so accepted tips may be late or lost."
      - alert: TreecastFaultBoundNear
        expr: treecast_operator_fault_bound_near == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The share of faulty relays is near the bound. Revoke relays that are gone, or admit more.
      - alert: TreecastCheckpointsStopped
        expr: treecast_operator_checkpoint_fresh == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No new checkpoint arrives, so tips stay pending and channels pause. "treecast operator directories" shows why.
      - alert: TreecastCheckpointConflict
        expr: treecast_operator_checkpoint_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: The directories have signed two different chains. No tip is accepted until you appoint directories again.
      - alert: TreecastDirectoryQuorumAtRisk
        expr: treecast_operator_directories_live <= treecast_operator_directory_quorum and treecast_operator_directories >= 4
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} directories are live, so none may fail. Restart or replace the others.
      - alert: TreecastCanariesFailing
        expr: increase(treecast_operator_canaries_failed_total[5m]) > 0 and increase(treecast_operator_canaries_succeeded_total[5m]) == 0
        labels: {severity: critical}
        annotations:
          summary: No canary broadcast has succeeded for 5 minutes.
      - alert: TreecastCanariesSlow
        expr: increase(treecast_operator_canary_delivery_seconds_total[15m]) / increase(treecast_operator_canaries_succeeded_total[15m]) > 20
        labels: {severity: warning}
        annotations:
          summary: Canaries take {{ $value | humanizeDuration }} on average, which means that many attempts fail.
      - alert: TreecastOverloaded
        expr: treecast_operator_admission_ratio < 0.99 and treecast_operator_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The network is at its capacity, and refuses tips as busy.
      - alert: TreecastRosterUnknown
        expr: treecast_operator_roster_unknown == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The network uses a roster that the registry did not sign. Unless a backup was restored, the signing key is stolen.
      - alert: TreecastPublicationBlocked
        expr: treecast_operator_publication_blocked == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Joins, revocations and key rotations are not being published. "treecast operator status" says why.
      - alert: TreecastOperatorDown
        expr: up{job="treecast-operator"} == 0 or treecast_operator_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The operator's service is down or cut off. Desks cannot join, and no tip is accepted if its node is the only directory.
      - alert: TreecastDirectoryKeyInUse
        expr: treecast_operator_warning{code="duplicate_desk"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Another process uses the directory node's key. Unless you have started a second copy, that key is stolen.
      # This rule covers every other warning, also those of later releases. It exempts the codes that
      # have a rule above, and network_too_small, which only more members can end.
      - alert: TreecastWarning
        expr: treecast_operator_warning{code!~"fault_bound_exceeded|fault_bound_near|canary_failed|network_overloaded|roster_unknown|publication_blocked|duplicate_desk|no_checkpoints|checkpoint_conflict|directory_quorum_at_risk|network_too_small"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The operator's service warns {{ $labels.code }}. "treecast operator status" says what to do.
