# What a sender is told

## A pending broadcast

The answer was 504, which `curl --retry` repeats, and each repeat was another broadcast. It is now 202. That is a success for
`curl --fail`, so a request without `timeout` waits for the outcome. If the node stops meanwhile, the answer is 202 as well,
because 503 would be repeated. `broadcast_failed` stays 500: a repeat of a tip that failed is what its sender needs.

## Invisible characters

The page and `send` need the same rule. An endpoint that checks a draft would send every keystroke to a port that another
program may hold while the node is down. So one regular expression, in the syntax that Go and JavaScript share, is a Go
constant that the node serves as a module. That syntax has no lookaround, so the expression first matches the sequences
that correct text needs, and captures what remains. A joiner after an Arabic or Indic letter cannot be judged without a
dictionary, and passes.

## Direction

`dir="auto"` gave a whole tip the direction of its first letter, which for U+200F was the U of its label `[U+200F]`. Each
line now has its own direction, labels are isolated, and the three direction marks stay in effect. Taking the direction of
most of a line's letters was rejected, because it would differ from what the author saw in any editor.
