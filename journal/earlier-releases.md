# The releases before checkpoints

An upgrade from the first or second release needs these changes as well as those in the [changelog](../CHANGELOG.md).

## Third release

The second release could lose accepted tips, and its channels were less anonymous than promised: colluders named about 9% of them in one
simulation. This release fixed both. It also made repeated submissions safe, and kept restored backups from undoing revocations.

If you upgrade from an earlier release than this one, these changes apply too:

- Leave the `.nonce` file and the `.sessions` directory beside `key_file` out of backups.
  [Restoring a desk](../docs/desk.md#when-something-changes) ends its open channels.
- Run `node`, `join` and `operator` as the user who owns their files, not as root.
- A repeated `join` keeps the desk's role and port unless you pass `--relay` or `--port`.
- Check scripts against the [exit codes of `send`](../docs/cli.md#send): a failed tip gives 3 instead of 1. `--strict` also refuses the joiners
  of Persian or Hindi text.
- A second SIGTERM or SIGHUP no longer kills a stopping command. SIGINT does after 5 s.
- Raise timeouts of under 20 s that must see the acceptance, and send an [`Idempotency-Stamp`](../docs/api.md#repeats) with requests that you
  repeat. The Go client no longer takes a session token.
- `revoke` exits with 1 if its revocation cannot be published yet. An import applies changed `email`, `domain` and `relay` cells.
- After a start, the operator's service waits for a majority of the relays. After a copy of its state or a power failure,
  [confirm the open invitations](../docs/operator.md#snapshots).
- Rosters leave out unsafe stored parameters, with the warning `parameters_ignored`.
- In the lab, an explicit 0 applies or is refused, `matrix` exits with 1 on a violation, and `sender_copies_max` counts per attempt.

## Second release

**Channels of the first release did not hide their senders.** Assume that anyone who logged a fifth of the relays can name the sender of
such a channel with more than 3 tips. This release gave channels a leak budget. It also made single tips a third faster, cut idle traffic to
a third, and added public feeds and [diagnoses](../docs/desk.md#warnings).

If you upgrade from the first release, these changes apply too:

- Open channels that have 3 tips or more end at the upgrade.
- `POST /v1/broadcasts` answers 202 instead of 504 for a pending tip, and has no default timeout. Treat only 201 as accepted.
- Add `--noproxy '*'` to scripts that use curl. If `http_proxy` was set, change `api_token`.
- A relay with a temporary IPv6 address needs a new invitation, and `join --address` with its stable address.
- `operator invite --csv` also prints desks that were invited before. Mail only the rows whose column `new` is `yes`.
- Scripts that run the lab should read `verdict`, because the exit code is 0 also for an undecided promise.

## First release

This release had the node, the commands, the HTTP API, the web inbox and the lab.
