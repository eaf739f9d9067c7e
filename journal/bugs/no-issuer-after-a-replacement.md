# A flood blocks restarted desks while a new monitor lacks the token key

Found by the random fault schedules 33302850 and 33400800.

**Open.** After a replacement of directories, the new monitor has no grant of the token key until the next roster takes effect. That takes 20 s, or 15 minutes from 1,000 members on.
The operator's node issues tokens meanwhile. If that node is down, a desk that restarts during a flood gets none, and its tips stay pending. Nothing is lost.

The simulator's operator never published that roster, so 21 tips of 33302850 were still pending after 1,300 s. It now does, with the real delay, once its node is up and follows the new chain.
In both schedules, that node stops within 10 s of the publication. The tips of 33302850 are accepted after at most 970 s, and those of 33400800 after 910 s.

| Option | Verdict |
|---|---|
| `appoint` and `replace` wait until the relays have the roster | Built. They wait up to a minute, and print until when the operator's node must run |
| They fail without that roster | No. They must work without the service, and a repeat signs another epoch. They warn, and the window then lasts until the service publishes |
| Another directory with a grant issues | Not built. In 33400800, all six were replaced |
| A shorter activation delay | No. Colluders can delay a node's download of a roster by minutes |
| The monitor issues under the pending roster's key | Not built. It would close the window, but every node would have to verify two keys, and to have that roster early |

Expected failure: `TestNewMonitorIssuesTokensWithoutTheOperator`, which allows 5 minutes. It also requires that no promise is broken.
