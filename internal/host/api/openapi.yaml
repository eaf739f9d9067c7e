openapi: 3.0.3
info:
  title: Treecast node
  version: "1"
  description: >-
    The API that one node serves on loopback. An unknown or repeated query parameter is refused, and so is a request
    from another web page. Pages, streams and searches leave out the operator's canary broadcasts.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/broadcasts:
    post:
      operationId: submitBroadcast
      summary: Broadcast a payload, which every member can read
      parameters:
        - {name: channel, in: query, schema: {type: string, minLength: 1}, description: A local name of at most 128 bytes. Its broadcasts share a tag and are delivered in order.}
        - {name: new_channel, in: query, schema: {type: boolean}, description: Refuse the request with channel_exists if the channel's name is in use.}
        - {name: expected_tag, in: query, schema: {$ref: "#/components/schemas/Digest"}, description: Refuse the request with channel_changed unless the channel exists and has this tag.}
        - {name: unlimited, in: query, schema: {type: boolean}, description: "If this request opens the channel, it has no length limit and no anonymity promise."}
        - {name: public, in: query, schema: {type: boolean}, description: "The channel is an unlimited feed, and other members see that this node sends it. Every request to such a channel must set it, and no other may."}
        - {name: last, in: query, schema: {type: boolean}, description: "This broadcast ends the channel, and tells its readers."}
        - {name: lookup, in: query, schema: {type: boolean}, description: "Store nothing. Answer as for a repeat, or with outcome_unknown if the node lacks the Idempotency-Key."}
        - {name: timeout, in: query, schema: {type: string}, description: "How long to wait for acceptance, from 0s to 1h. By default until the outcome is final."}
        - {name: accept_exposure, in: query, schema: {type: boolean}, description: "The sender consents to being identified. Without it, a node with needs_consent refuses all but a public broadcast with consent_required."}
        - {name: queue, in: query, schema: {type: boolean}, description: "A desk that is cut off stores the tip instead of answering busy, unless it continues an anonymous channel."}
        - {name: kind, in: query, schema: {type: string, enum: [tip, question, answer, correction, retraction]}, description: "By default tip, the only kind with a channel. An answer, correction or retraction needs the secret of its tip."}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Digest"}, description: "The ID of a question's tip, or of an answer's question."}
        - {name: signed, in: query, schema: {type: boolean}, description: "Show this desk's certified name to the recipient of a question, or with public to all readers of a tip. Such a tip has at most 3,456 bytes and no secret."}
        - {name: last_revision, in: query, schema: {type: integer, minimum: 0}, description: "The highest revision of a receipt for the secret. A correction then supersedes those that the node lacks."}
        - {name: linked_count, in: query, schema: {type: integer, minimum: 0}, description: "That of the latest receipt for the secret. It keeps the leak budget beyond the node's retention."}
        - {name: tip_published, in: query, schema: {type: boolean}, description: "The tip of this amendment has left its desk. Without it, a node that lacks the tip refuses a correction with tip_unknown, and sends a retraction without its reason."}
        - {name: Treecast-Secret, in: header, schema: {$ref: "#/components/schemas/Secret"}, description: "Makes a tip accept replies and amendments, and a question accept answers."}
        - {name: Treecast-Passphrase, in: header, schema: {$ref: "#/components/schemas/Passphrase"}, description: "Replaces Treecast-Secret in a tip or a question, whose secret the keyring then finds."}
        - {name: Idempotency-Key, in: header, schema: {type: string, minLength: 1, maxLength: 256}, description: "Makes a repeat the same broadcast, until 2 minutes after acceptance."}
        - {name: Idempotency-Stamp, in: header, schema: {type: string}, description: "The idempotency_stamp of a status from before the first request. With it, no repeat is a second broadcast, however late."}
      requestBody:
        description: "The payload alone. A multipart form is refused. A question or answer has at most 3,072 bytes, and any other with a secret 3,840. Only a retraction may omit it."
        content:
          application/octet-stream: {schema: {type: string, format: binary, minLength: 1, maxLength: 4096}}
      responses:
        "200":
          description: Listed. The broadcast has been delivered, except at nodes that were away for longer than the history. Do not submit it again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "201":
          description: Accepted. The network no longer needs this node to deliver the broadcast.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "202":
          description: Pending at the timeout, or when the node stops. The broadcast is stored, and the node keeps sending it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listOutbox
      summary: List the pending and failed tips of the caller's token
      responses:
        "200":
          description: The tips in the order of their submission.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outbox"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelTip
      summary: Cancel the unsent tip that has a secret, its unsent amendments and the later tips of its channel, whichever token has submitted them
      parameters:
        - {name: Treecast-Secret, in: header, required: true, schema: {$ref: "#/components/schemas/Secret"}}
      responses:
        "200":
          description: The cancellation is on disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/broadcasts/{id}:
    get:
      operationId: getReceipt
      summary: Get the state of a broadcast of this node, until 2 minutes after acceptance
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Digest"}}
      responses:
        "200":
          description: The current receipt.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: releaseBroadcast
      summary: Send a deferred tip now, and end its channel. Other desks can then guess its sender from this desk's outage
      parameters:
        - $ref: "#/components/parameters/MessageID"
        - {name: release, in: query, required: true, schema: {type: boolean}, description: It must be true.}
        - {name: accept_exposure, in: query, schema: {type: boolean}, description: "Without it, the answer is consent_required, whose message states the risk."}
      responses:
        "200":
          description: The tip is no longer deferred.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelBroadcast
      summary: Erase a pending broadcast that has not left this node, and end its channel
      parameters:
        - $ref: "#/components/parameters/MessageID"
      responses:
        "200":
          description: The cancellation is on disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/replies:
    get:
      operationId: listReplies
      summary: Decrypt the questions and answers for a secret, from all that this node stores
      parameters:
        - $ref: "#/components/parameters/After"
        - {name: Treecast-Secret, in: header, required: true, schema: {$ref: "#/components/schemas/Secret"}}
      responses:
        "200":
          description: The replies in the order of delivery.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [replies, next_cursor]
                properties:
                  replies: {type: array, items: {$ref: "#/components/schemas/Reply"}}
                  next_cursor: {type: string, description: The value of after for the next request.}
                  has_more: {type: boolean, description: Present if the node has further ciphertexts to try.}
                  missing_until: {type: string, format: date-time, description: Present if the log may lack replies from before this time.}
                  is_tip_unknown: {type: boolean, description: "Present if the node has no tip with this secret, which may be mistyped or that of a question."}
                  author_key: {$ref: "#/components/schemas/Digest"}
                  tip_id: {$ref: "#/components/schemas/Digest"}
                  tip_payload: {type: string, format: byte, description: "The text of the secret's tip. It and tip_id are absent if the node lacks that."}
        default: {$ref: "#/components/responses/Error"}
  /v1/keyring:
    get:
      operationId: listKeyring
      summary: Find the tips and questions that were sent with a passphrase
      parameters:
        - $ref: "#/components/parameters/After"
        - {name: Treecast-Passphrase, in: header, required: true, schema: {$ref: "#/components/schemas/Passphrase"}}
      responses:
        "200":
          description: The entries after the cursor, and all pending tips. An entry replaces an earlier one with its secret, unless it is pending or has no id.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [entries, next_cursor]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/KeyringEntry"}}
                  next_cursor: {type: string, description: The value of after for the next request.}
                  has_more: {type: boolean, description: Present if the node has further messages to test.}
        default: {$ref: "#/components/responses/Error"}
  /v1/passphrases:
    post:
      operationId: createKeyring
      summary: Generate the passphrase of a new keyring. The node stores nothing.
      responses:
        "200":
          description: The only copy of the passphrase.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [passphrase], properties: {passphrase: {$ref: "#/components/schemas/Passphrase"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/authors/{key}:
    get:
      operationId: getTipStatus
      summary: Get the status of the tip that has this author_key, even if the log has dropped it
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Digest"}}
      responses:
        "200":
          description: The fields of the tip's entry. Both are absent if the node has no amendment of it.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                properties:
                  status: {$ref: "#/components/schemas/Entry/properties/status"}
                  amendment: {$ref: "#/components/schemas/Entry/properties/amendment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels:
    get:
      operationId: listChannels
      summary: List this node's channels, in the order in which they were opened
      responses:
        "200":
          description: The channels that are not closed, except those that were exhausted before the node started.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [channels]
                properties:
                  channels: {type: array, items: {$ref: "#/components/schemas/Channel"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{name}:
    delete:
      operationId: closeChannel
      summary: Close a channel, and erase its key, tag and name
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The erasure is on disk.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [pending_count]
                properties:
                  pending_count: {type: integer, minimum: 0, description: The channel's broadcasts that are still being sent.}
        default: {$ref: "#/components/responses/Error"}
  /v1/messages:
    get:
      operationId: readPage
      summary: Read deliveries in order
      parameters:
        - $ref: "#/components/parameters/After"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}, description: "A page has at most 10,000 entries."}
        - {name: until, in: query, schema: {type: string}, description: "A cursor to treat as the end of the log, such as end_cursor of an earlier status."}
        - {name: gaps_only, in: query, schema: {type: boolean}, description: Omit the page's messages. The end of the log is then a next_cursor that equals after.}
        - $ref: "#/components/parameters/Match"
        - $ref: "#/components/parameters/Text"
        - $ref: "#/components/parameters/Tag"
        - $ref: "#/components/parameters/Watch"
        - $ref: "#/components/parameters/WholeWords"
        - $ref: "#/components/parameters/Exclude"
        - $ref: "#/components/parameters/Fingerprints"
      responses:
        "200":
          description: A page, which is empty at the end of the log. With a filter, limit counts the omitted entries too, and the end is a next_cursor that equals after.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [messages, next_cursor]
                properties:
                  messages: {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  next_cursor: {type: string, description: The value of after for the next page.}
                  has_more: {type: boolean, description: Present if the page is short only because entries were omitted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/messages/stream:
    get:
      operationId: followLog
      summary: Follow deliveries as server-sent events
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Match"
        - $ref: "#/components/parameters/Text"
        - $ref: "#/components/parameters/Tag"
        - $ref: "#/components/parameters/Watch"
        - $ref: "#/components/parameters/WholeWords"
        - $ref: "#/components/parameters/Exclude"
        - $ref: "#/components/parameters/Fingerprints"
        - {name: all_amendments, in: query, schema: {type: boolean}, description: "Also send the amendments that do not match, with is_unmatched."}
        - {name: lastEventId, in: query, schema: {type: string}, description: Stands for the header Last-Event-ID.}
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: Takes priority over after.}
      responses:
        "200":
          description: One event per entry. Its id is the cursor, and its data is the Entry as JSON. An event without data has the cursor after entries that a filter has omitted. An idle stream has a comment every 15 s. A node that cannot serve its log for now ends the stream after a comment.
          content:
            text/event-stream: {schema: {type: string}}
            application/vnd.treecast.binary-stream:
              schema:
                type: string
                description: 'For a request that accepts only this type. A message has "binary: SIZE" in place of its data line. SIZE bytes follow the line feed: the Entry with an empty payload, a zero byte, and the payload without base64.'
        default: {$ref: "#/components/responses/Error"}
  /v1/messages/search:
    get:
      operationId: searchLog
      summary: Search the retained log and then the kept messages, newest first
      parameters:
        - {name: until, in: query, schema: {type: string}, description: "The cursor or kept_cursor of the newest entry to consider. By default the end of the log."}
        - {name: reorder_until, in: query, schema: {type: string}, description: "The end_cursor of a status, the same in each request of a search. Lists what a catch-up has fetched after the newer entries that arrived meanwhile."}
        - {name: history_cursor, in: query, schema: {type: string}, description: "That of the same status. The answer is then unknown_cursor if a restart has changed the order, after which the search would miss entries."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: "At most 1,000. Skipped gaps count as one, and with reorder_until a final retention gap can exceed the limit."}
        - $ref: "#/components/parameters/Match"
        - $ref: "#/components/parameters/Text"
        - $ref: "#/components/parameters/Tag"
        - $ref: "#/components/parameters/Watch"
        - $ref: "#/components/parameters/WholeWords"
        - $ref: "#/components/parameters/Exclude"
        - $ref: "#/components/parameters/Fingerprints"
      responses:
        "200":
          description: The matches among at most 1,048,576 entries or about 32 MiB of candidates, and the gaps that may hide further ones.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [messages, next_cursor, remaining_count]
                properties:
                  messages: {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  next_cursor: {type: string, description: "The value of until that continues the search, or empty once it is complete."}
                  remaining_count: {type: integer, minimum: 0, description: The entries that are still to be searched.}
        default: {$ref: "#/components/responses/Error"}
  /v1/messages/{id}:
    get:
      operationId: getMessage
      summary: Get one message from this node's log, pins or kept messages, without asking the network
      parameters:
        - $ref: "#/components/parameters/MessageID"
      responses:
        "200": {$ref: "#/components/responses/Message"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backfill/messages:
    get:
      operationId: readBackfill
      summary: Read the backfilled matches of the watches, and the backfilled amendments
      parameters:
        - $ref: "#/components/parameters/BackfillAfter"
        - {name: all_amendments, in: query, schema: {type: boolean}, description: As in a stream.}
        - $ref: "#/components/parameters/Match"
        - $ref: "#/components/parameters/Text"
        - $ref: "#/components/parameters/Tag"
        - $ref: "#/components/parameters/Watch"
        - $ref: "#/components/parameters/WholeWords"
        - $ref: "#/components/parameters/Exclude"
        - $ref: "#/components/parameters/Fingerprints"
      responses:
        "200": {$ref: "#/components/responses/BackfillPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backfill/search:
    get:
      operationId: readArchiveResults
      summary: Read the matches that the search of the network's archive has found so far
      parameters:
        - $ref: "#/components/parameters/BackfillAfter"
      responses:
        "200": {$ref: "#/components/responses/BackfillPage"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: searchArchive
      summary: Replace the search of the network's archive, and erase its results
      parameters:
        - {name: match, in: query, required: true, schema: {type: string}, description: "The query, as in a search. It does not leave the node."}
        - $ref: "#/components/parameters/WholeWords"
        - {name: since, in: query, required: true, schema: {type: string, format: date-time}, description: The node downloads every tip from this time on that its log lacks.}
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endArchiveSearch
      summary: Stop that search, and erase it and its results
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins:
    get:
      operationId: listPins
      summary: List the pinned messages
      parameters:
        - $ref: "#/components/parameters/Match"
        - $ref: "#/components/parameters/Watch"
        - $ref: "#/components/parameters/WholeWords"
      responses:
        "200":
          description: At most 1,000 entries, latest delivery first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [messages]
                properties:
                  messages: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins/{id}:
    put:
      operationId: addPin
      summary: Keep a message on this node beyond retention
      parameters:
        - $ref: "#/components/parameters/MessageID"
      responses:
        "200": {$ref: "#/components/responses/Message"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removePin
      summary: Erase a pin
      parameters:
        - $ref: "#/components/parameters/MessageID"
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/watches:
    get:
      operationId: listWatches
      summary: List the saved queries, and count their new matches
      responses:
        "200":
          description: At most 256 watches, in the order of their names.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [watches]
                properties:
                  watches: {type: array, items: {$ref: "#/components/schemas/Watch"}}
                  counted_cursor: {type: string, description: "The last entry that all counts include. As until, it keeps later matches out of a search."}
                  is_counting: {type: boolean, description: Present if the counts are incomplete. The next request continues them.}
                  removal_count: {type: integer, minimum: 1, description: "Grows with each removal of a watch. One that is gone without that was lost with the data directory."}
        default: {$ref: "#/components/responses/Error"}
  /v1/watches/{name}:
    put:
      operationId: putWatch
      summary: Save a query, or replace a watch's query
      parameters:
        - $ref: "#/components/parameters/WatchName"
        - {name: match, in: query, required: true, schema: {type: string}, description: "The query, as in a search."}
        - $ref: "#/components/parameters/WholeWords"
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: markWatchSeen
      summary: Advance the cursor after which matches count as new, or stop counting them
      description: It affects only the tokens of the caller's person, so the scope read suffices.
      parameters:
        - $ref: "#/components/parameters/WatchName"
        - {name: seen_cursor, in: query, schema: {type: string}, description: "By default the end of the log, unless follow is given."}
        - {name: follow, in: query, schema: {type: boolean}, description: Whether the node counts the new matches for this person.}
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeWatch
      summary: Erase a watch and its kept matches
      parameters:
        - $ref: "#/components/parameters/WatchName"
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/notices:
    get:
      operationId: listNotices
      summary: List the operator's current notices
      responses:
        "200":
          description: The notices at network_time.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [notices, key_serial, revision, network_time]
                properties:
                  notices: {$ref: "#/components/schemas/Notices"}
                  key_serial: {type: integer, description: "Rises with each new signing key, whose lists replace all earlier ones whatever their revision."}
                  revision: {type: integer, description: "Rises with each change, and is at least the id of each notice. Both are 0 until the node has heard of a list."}
                  network_time: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/exclusions:
    get:
      operationId: listExclusions
      summary: List the saved queries whose matches no watch has
      responses:
        "200":
          description: The exclusions in the order of their names. They count toward the limit of 256 watches.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [exclusions]
                properties:
                  exclusions:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, query]
                      properties: {name: {type: string}, query: {type: string}, whole_words: {type: boolean}}
        default: {$ref: "#/components/responses/Error"}
  /v1/exclusions/{name}:
    put:
      operationId: putExclusion
      summary: Save an exclusion, or replace its query
      parameters:
        - $ref: "#/components/parameters/WatchName"
        - {name: match, in: query, required: true, schema: {type: string}, description: "The query, as in a search."}
        - $ref: "#/components/parameters/WholeWords"
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeExclusion
      summary: Erase an exclusion
      parameters:
        - $ref: "#/components/parameters/WatchName"
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the node's health
      responses:
        "200":
          description: The status, whether the node is ready or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the named tokens, without their secrets
      description: Needs the api_token itself.
      responses:
        "200":
          description: At most 1,024 tokens, in the order of their names.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/NamedToken"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Create a named token
      description: Needs the api_token itself.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}, description: Printable text of at most 64 bytes that no other token has.}
        - {name: scope, in: query, required: true, explode: false, schema: {$ref: "#/components/schemas/Scopes"}}
        - {name: person, in: query, schema: {type: string}, description: "Tokens with the same person, by default their name, share their counts of new matches."}
      responses:
        "201":
          description: The token, with the only copy of its secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/NamedToken"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: End a named token, with its open requests and web sessions
      description: Needs the api_token itself. If no token with the scope send remains, the named tokens' channels are closed.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/token-channels:
    delete:
      operationId: closeTokenChannels
      summary: Close the channels of all named tokens, revoked or not
      description: Needs the api_token itself.
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pairing-codes:
    post:
      operationId: createPairingCode
      summary: Create a link with which one device gets a named token within 5 minutes
      description: Needs the api_token itself, and https_address. It ends an unused link for the same name.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}, description: The name of the device's token.}
        - {name: scope, in: query, explode: false, schema: {$ref: "#/components/schemas/Scopes"}, description: "By default read, and never metrics."}
        - {name: person, in: query, schema: {type: string}, description: As for a named token.}
      responses:
        "201":
          description: The link has the code after "#pair=".
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [link, expires_at]
                properties:
                  link: {type: string}
                  expires_at: {type: string, format: date-time}
                  certificate:
                    type: object
                    description: The fingerprints of a generated certificate.
                    properties: {server_sha256: {$ref: "#/components/schemas/Digest"}, authority_sha256: {$ref: "#/components/schemas/Digest"}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices:
    post:
      operationId: pairDevice
      summary: Exchange a pairing code, as the bearer token, for a device's token
      description: A second use of the code is refused, and revokes the device.
      security:
        - loginCode: []
      responses:
        "201":
          description: The token, with the only copy of its secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/NamedToken"}}}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unpairDevice
      summary: Revoke the caller's own token, which must be a device's
      responses:
        "200": {$ref: "#/components/responses/Stored"}
        default: {$ref: "#/components/responses/Error"}
  /v1/login-codes:
    post:
      operationId: createLoginCode
      summary: Create a code that starts one session within 2 minutes
      description: Needs the api_token or a named token with the scope read, not a session token. The session has that token's scopes and channels.
      responses:
        "201": {$ref: "#/components/responses/Credential"}
        "429": {$ref: "#/components/responses/Busy"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions:
    post:
      operationId: createSession
      summary: Exchange a login code for a session token
      description: A second use of the code is refused, and revokes the session.
      security:
        - loginCode: []
      responses:
        "201": {$ref: "#/components/responses/Credential"}
        default: {$ref: "#/components/responses/Error"}
  /v1/envelopes:
    post:
      operationId: exchangeEnvelope
      summary: Make an encrypted request for the web inbox
      description: Only the page that `treecast inbox` writes uses this endpoint, and its encoding can change.
      parameters:
        - {name: session, in: query, schema: {type: string}, description: The session token without its MAC.}
      security: []
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The encrypted response.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      responses:
        "200":
          description: "The Prometheus text format, with each counter of the status as treecast_NAME_total. No treecast_ metric records a submission or a request."
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this description
      responses:
        "200":
          description: An OpenAPI 3.0 document.
          content: {application/yaml: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The node's api_token, a named token or a session token. Each named token has its own channels, receipts and idempotency keys."}
    loginCode: {type: http, scheme: bearer, description: An unused login code.}
  parameters:
    After: {name: after, in: query, schema: {type: string}, description: The cursor to start after. By default the start of the log.}
    BackfillAfter: {name: after, in: query, schema: {type: string}, description: "A cursor from this endpoint, or end to get only the cursor of the end. By default the first entry."}
    Match: {name: match, in: query, schema: {type: string}, description: 'Only messages that match this query of words, "phrases", lang:CODE, desk:"NAME", OR, NOT and parentheses. Up to 1,024 bytes and 64 terms.'}
    Text: {name: text, in: query, schema: {type: string}, description: Only messages that contain each of these words. No character is an operator.}
    Tag: {name: tag, in: query, schema: {type: string, pattern: "^([0-9a-f]{32}){1,2}$"}, description: "Only this channel: its tag, or the first half of it."}
    Watch: {name: watch, in: query, schema: {type: string}, description: "Only the matches of the watch with this name, or with * those of any watch."}
    WholeWords: {name: whole_words, in: query, schema: {type: boolean}, description: "The words of match are whole words, unless an asterisk at either end stands for any rest."}
    Exclude: {name: exclude, in: query, schema: {type: boolean}, description: "Omit the matches of the exclusions, as watch always does. It omits nothing while they are unreadable."}
    Fingerprints: {name: fingerprints, in: query, schema: {type: boolean}, description: Give each message a fingerprint.}
    MessageID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Digest"}}
    WatchName: {name: name, in: path, required: true, schema: {type: string}, description: Text of at most 128 bytes.}
  responses:
    BackfillPage:
      description: Entries in the order of their arrival, which is about newest first. A retention gap stands for those that kept_size has evicted.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [messages, next_cursor, has_more]
            properties:
              messages: {type: array, items: {$ref: "#/components/schemas/Entry"}}
              next_cursor: {type: string, description: The value of after for the next page.}
              has_more: {type: boolean}
    Message:
      description: The message's entry.
      content: {application/json: {schema: {$ref: "#/components/schemas/Entry"}}}
    Stored:
      description: The change is on disk.
      content: {application/json: {schema: {type: object, additionalProperties: false}}}
    Error:
      description: A refusal or failure. After unavailable, outcome_unknown or broadcast_failed, a submission may or may not be delivered.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Busy:
      description: >-
        Nothing is stored. The request may succeed later. A node that has just started first waits up to 20 s to become
        ready, unless the submission has a secret or is a question.
      headers:
        Retry-After: {required: true, schema: {type: integer, minimum: 1}, description: Seconds.}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Credential:
      description: A bearer token.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [token, expires_at]
            properties:
              token: {type: string}
              expires_at: {type: string, format: date-time}
  schemas:
    Scopes:
      type: array
      items: {type: string, enum: [read, send, curate, metrics]}
      description: >-
        What a named token may use. read: GET of messages, authors, replies, pins, watches and the status, and login codes. send: broadcasts,
        channels and the status. curate: changes of pins and watches. metrics: /metrics.
    NamedToken:
      type: object
      additionalProperties: false
      required: [name, scopes, created_at]
      properties:
        name: {type: string}
        scopes: {$ref: "#/components/schemas/Scopes"}
        created_at: {type: string, format: date-time}
        person: {type: string}
        device: {type: boolean, description: Present if the token is from a pairing. The HTTPS listener accepts no other.}
        token: {type: string, description: The secret. Only its creation returns it.}
    Digest: {type: string, pattern: "^[0-9a-f]{64}$"}
    Error:
      type: object
      additionalProperties: false
      required: [error, message]
      properties:
        error:
          type: string
          enum: [invalid_request, unauthorized, forbidden, missing_scope, revoked, not_found, method_not_allowed, channel_exhausted,
                 channel_exists, channel_changed, submission_expired, outcome_unknown, unknown_cursor, payload_too_large,
                 busy, broadcast_failed, storage_failed, unavailable, budget_exhausted, secret_in_use, tip_retracted, tip_unknown, consent_required,
                 not_cancellable, not_deferred, broadcast_cancelled]
          description: >-
            By status. 400: invalid_request, also for an idempotency key of another broadcast. 401: unauthorized.
            403: forbidden, if Host is not loopback or another web page asks; missing_scope; revoked, if the operator has shut
            the desk out. 404: not_found. 405: method_not_allowed. 410: outcome_unknown, unknown_cursor. 413: payload_too_large.
            429: busy. 500: broadcast_failed, storage_failed. 503: unavailable. 409: all others.
        message: {type: string}
    Outbox:
      type: object
      additionalProperties: false
      required: [broadcasts]
      properties:
        omitted_count: {type: integer, minimum: 1, description: The number of tips after the first 256.}
        is_since_start: {type: boolean, description: "Present for the api_token if the list lacks a pending tip from before the node's start, because it may be a named token's."}
        broadcasts:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, state, tag, sequence, remaining]
            properties:
              id: {$ref: "#/components/schemas/Digest"}
              state: {type: string, enum: [pending, failed], description: A failed tip has only the required fields.}
              tag: {$ref: "#/components/schemas/Digest"}
              sequence: {type: integer, minimum: 1}
              remaining: {$ref: "#/components/schemas/Remaining"}
              has_spread: {type: boolean}
              reason: {type: string, enum: [offline, udp_blocked, predecessor, deferred, retry_limit, overload, directories, sending, confirmation], description: What the tip waits for.}
              max_wait_s: {type: integer, minimum: 1, description: An upper bound on the wait for the reasons deferred and retry_limit.}
              can_cancel: {type: boolean, description: "Present if the tip has not left the desk, as far as the node knows."}
              is_encrypted: {type: boolean, description: "Present for a question or an answer, which has neither kind nor payload."}
              kind: {type: string, enum: [tip, correction, retraction]}
              payload: {type: string, format: byte}
    Receipt:
      type: object
      additionalProperties: false
      required: [id, state, tag, sequence, remaining]
      properties:
        id: {$ref: "#/components/schemas/Digest"}
        state: {type: string, enum: [pending, accepted, listed, failed, cancelled]}
        revision: {type: integer, minimum: 1, description: "Orders the corrections and retractions of one tip. Only the answer to a submission has it."}
        linked_count: {type: integer, minimum: 1, description: "The broadcasts that have spent the leak budget of the secret's tip. Only the answer to a submission has it."}
        is_tip_unknown: {type: boolean, description: "Present if the node has no tip with the secret of this answer or amendment, so that may be mistyped. Only the answer to a submission has it."}
        needs_retraction: {type: boolean, description: "Present if a correction of the cancelled tip may be public. Only the answer to a cancellation by secret has it."}
        successors:
          type: array
          description: The later tips of the channel, which are never delivered and can be submitted again. Only the answer to a cancellation by secret has it.
          items:
            type: object
            additionalProperties: false
            required: [id, state, payload]
            properties:
              id: {$ref: "#/components/schemas/Digest"}
              state: {type: string, enum: [cancelled, failed], description: It is failed if relays may have seen the tip.}
              payload: {type: string, format: byte}
        has_spread: {type: boolean, description: "Present if gossip carries the pending broadcast, which then awaits only the directories."}
        tag: {$ref: "#/components/schemas/Digest"}
        sequence: {type: integer, minimum: 1}
        remaining: {$ref: "#/components/schemas/Remaining"}
    Secret: {type: string, pattern: "^treecast-secret-[0-9a-fA-F]{64}$", description: "The client draws its digits at random, for each tip. No node stores it."}
    Passphrase: {type: string, description: "The 8 words that POST /v1/passphrases has generated, in any letter case and with any separators. No node stores it."}
    KeyringEntry:
      type: object
      additionalProperties: false
      required: [secret, kind]
      properties:
        secret: {$ref: "#/components/schemas/Secret"}
        kind: {type: string, enum: [tip, question]}
        id: {$ref: "#/components/schemas/Digest"}
        received_at: {type: string, format: date-time}
        payload: {type: string, format: byte, description: "The text of a tip. It and id are absent if the node has only the tip's keys."}
        pending: {type: boolean, description: "This node has sent the tip, and has not received it. Pass tip_published with the amendments of any other."}
        replies_cursor: {type: string, description: "A value of after for GET /v1/replies, which no reply to this entry precedes."}
        author_key: {$ref: "#/components/schemas/Digest"}
        status: {$ref: "#/components/schemas/Entry/properties/status"}
        linked_count: {type: integer, description: Pass it with an answer or an amendment.}
        last_revision: {type: integer, description: Pass it with an answer or an amendment.}
    Reply:
      type: object
      additionalProperties: false
      required: [cursor, received_at, id, kind, payload]
      properties:
        cursor: {type: string}
        received_at: {type: string, format: date-time}
        id: {$ref: "#/components/schemas/Digest"}
        kind: {type: string, enum: [question, answer]}
        archived: {type: boolean, description: Present in a backfilled reply.}
        desk_name: {type: string, description: The certified name of the desk that has signed this question.}
        accepts_answers: {type: boolean}
        tip_id: {$ref: "#/components/schemas/Digest"}
        question_id: {$ref: "#/components/schemas/Digest"}
        payload: {type: string, format: byte, description: Untrusted.}
    Remaining:
      description: The most broadcasts that the channel still allows, or null if it is unlimited. One broadcast can lower it by more than 1.
      type: integer
      minimum: 0
      nullable: true
    Channel:
      type: object
      additionalProperties: false
      required: [name, sequence, remaining]
      properties:
        name: {type: string}
        tag: {$ref: "#/components/schemas/Digest"}
        sequence: {type: integer, description: The sequence number of the latest broadcast.}
        remaining: {$ref: "#/components/schemas/Remaining"}
    Watch:
      type: object
      additionalProperties: false
      required: [name, query, seen_cursor, new_count]
      properties:
        name: {type: string}
        query: {type: string}
        seen_cursor: {type: string}
        whole_words: {type: boolean}
        kept_count: {type: integer, minimum: 1, description: The matches that are kept apart from the log.}
        unfollowed: {type: boolean, description: "Present if the caller's person does not follow the watch, whose new_count is then 0."}
        new_count: {type: integer, minimum: 0, description: The matches after seen_cursor.}
        has_gap: {type: boolean, description: "Present if entries after seen_cursor were missed, removed or damaged before they were counted."}
    Entry:
      description: A message, or a gap in place of messages.
      type: object
      additionalProperties: false
      required: [cursor]
      oneOf:
        - required: [id, tag, sequence, received_at, payload]
        - required: [gap]
      properties:
        cursor: {type: string, description: Opaque and valid on this node only.}
        id: {$ref: "#/components/schemas/Digest"}
        tag: {$ref: "#/components/schemas/Digest"}
        sequence: {type: integer, minimum: 1}
        last: {type: boolean, description: "Present if this message ends its channel, at the length limit or by the sender's choice. A channel can also end without one."}
        received_at: {type: string, format: date-time, description: When this node delivered the message.}
        payload: {type: string, format: byte, description: Untrusted. Any member can send any bytes.}
        kept_cursor: {type: string, description: "Present if the entry is kept apart from the log. As until, it starts a search here. The entry's cursor is the one that it had in the log, or empty."}
        archived: {type: boolean, description: Present in a kept message that was never in this node's log.}
        fingerprint: {type: string, format: byte, description: "64 bytes. Two texts are nearly identical if at least 70% of the offsets at which either has a byte other than 0 are equal."}
        desk_name: {type: string, description: "The certified name of the desk that has signed this tip of a public feed. It is absent once the operator has revoked that desk, or has replaced its key or the signing key."}
        accepts_replies: {type: boolean, description: Present in a tip that was sent with a secret.}
        author_key: {type: string, description: "A tip and its amendments share it, and nobody without their secret can use it."}
        kind: {type: string, enum: [correction, retraction], description: Absent in a tip.}
        tip_id: {type: string, description: "The tip that this entry amends, if the node stores it."}
        tip_tag: {type: string, description: The tag of that tip.}
        is_unmatched: {type: boolean, description: Present in an amendment that passes the filter only by all_amendments or because the node lacks its tip.}
        status: {type: string, enum: [corrected, retracted], description: Present in an amended tip and in a superseded correction.}
        amendment:
          description: The retraction, or else the latest correction. Present with status. Its members are empty while the node cannot read that retraction.
          type: object
          additionalProperties: false
          required: [id, payload]
          properties: {id: {type: string, pattern: "^([0-9a-f]{64})?$"}, payload: {type: string, format: byte}}
        gap:
          type: object
          additionalProperties: false
          required: [kind]
          properties:
            kind: {type: string, enum: [channel, time, retention, unreadable, skipped, blocked], description: Only the logs of earlier releases have blocked.}
            ids: {type: array, items: {$ref: "#/components/schemas/Digest"}, description: The messages that exceeded the download budget.}
            is_skipped: {type: boolean, description: Present in a channel gap whose last message is in an earlier skipped gap.}
            entry_count: {type: integer, minimum: 1}
            from: {type: string, format: date-time}
            until: {type: string, format: date-time}
    BackfillSpans:
      type: array
      description: Runs of consecutive tips, oldest first. In a search, the first also counts the tips from before its from.
      items:
        type: object
        additionalProperties: false
        required: [tip_count]
        properties: {from: {type: string, format: date-time}, until: {type: string, format: date-time}, tip_count: {type: integer}}
    Backfill:
      type: object
      description: The backfill of the node's gaps from the network's archive, or a search of it.
      additionalProperties: false
      required: [state, fetched_count]
      properties:
        state:
          type: string
          enum: [complete, waiting, fetching, unavailable, capped]
          description: "waiting: the node is offline or catches up. unavailable: it has not got the rest, and tries again. capped: it has reached backfill_monthly_size."
        fetched_count: {type: integer, description: The tips fetched since nothing was last missing.}
        missing: {$ref: "#/components/schemas/BackfillSpans"}
        expired: {$ref: "#/components/schemas/BackfillSpans"}
        error: {type: string, description: Why the node cannot store what it has fetched.}
        search: {$ref: "#/components/schemas/Backfill"}
        match: {type: string, description: The query of a search. Only a token that may read gets a search.}
        whole_words: {type: boolean}
        since: {type: string, format: date-time}
        month_bytes: {type: integer, description: Downloaded for backfill and searches in this calendar month.}
        monthly_limit_bytes: {type: integer}
        held_bytes: {type: integer, description: The part of the archive that this relay stores.}
    Notices:
      type: array
      description: The operator's notices that are neither withdrawn nor expired, oldest first. The node has verified their signature.
      items:
        type: object
        additionalProperties: false
        required: [id, posted_at, expires_at, text]
        properties:
          id: {type: integer, description: The same at every desk. A later notice has a higher one.}
          posted_at: {type: string, format: date-time}
          expires_at: {type: string, format: date-time}
          text: {type: string, description: "Plain text of up to 1,000 bytes."}
    Status:
      type: object
      additionalProperties: false
      required: [ready, catching_up, warnings, end_cursor]
      properties:
        ready: {type: boolean, description: Whether the node takes submissions.}
        catching_up: {type: boolean}
        backfill: {$ref: "#/components/schemas/Backfill"}
        download:
          description: Present at a desk with a download budget.
          type: object
          additionalProperties: false
          properties: {mbit_s: {type: number}, fixed_mbit_s: {type: number}, skipped_count: {type: integer}}
        warnings:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [code, message]
            properties: {code: {type: string}, message: {type: string}}
        index: {type: integer, description: The desk's position in the roster.}
        relay: {type: boolean}
        standby: {type: boolean, description: The operator has demoted this relay for its uptime or delay.}
        outbound_relay: {type: boolean, description: The relay has no published address.}
        member_count: {type: integer}
        roster_serial: {type: integer, description: That of the roster in force.}
        network_time: {type: string, format: date-time, description: The time that the nodes agree on.}
        clock_offset_s: {type: number, description: Network time minus the host's.}
        outbound_link_count: {type: integer}
        inbound_link_count: {type: integer}
        reachable_share: {type: number, description: The share of recent probes that relays answered.}
        has_availability_bitmap: {type: boolean, description: Whether the monitor's list of available relays is fresh.}
        excluded_share: {type: number, description: The share of relays that are excluded for dropping cells.}
        slot_extension_s: {type: number, description: The time that the monitor adds to each hop of a tree because of delays.}
        scheduling_delay_s: {type: number, description: 'The longest delay of the timers of the node in about the last second, or 0 below 0.01.'}
        busy_share: {type: number, description: 'The share of the time in which the node works or waits for a core, or 0 below 0.125.'}
        is_left_out: {type: boolean, description: Whether senders avoid this relay.}
        tree_rate: {type: integer, description: The operator's factor for this desk's trees per round.}
        hop_success: {type: number, description: The share of cells that survive a hop.}
        burst_size: {type: integer, description: The attempts per burst.}
        broadcast_rate: {type: number, description: The network's broadcasts per second.}
        admission_probability: {type: number, description: The share of submissions that are admitted.}
        notices: {$ref: "#/components/schemas/Notices"}
        needs_consent: {type: boolean, description: "An anonymous broadcast needs accept_exposure, because of the warning network_too_small, too_few_relays or uptime_too_low. It is false if the operator has set not_anonymous."}
        pending_count: {type: integer, description: Always 0 for a named token.}
        scopes: {$ref: "#/components/schemas/Scopes"}
        chain:
          type: object
          description: The node's view of the checkpoints that the directories sign.
          additionalProperties: false
          required: [epoch, directories, is_leader, is_fresh, height, replicated_height, listed_count, missing_count, pooled_count, oldest_pooled_seconds]
          properties:
            epoch: {type: integer, description: "The number of the newest appointment of directories, or 0."}
            directories: {type: array, items: {type: integer}, description: Their member indexes.}
            is_leader: {type: boolean, description: This node is the directory that leads the others.}
            is_fresh: {type: boolean, description: "New checkpoints arrive. Otherwise broadcasts stay pending, and a channel's later ones are not delivered."}
            height: {type: integer, description: That of the newest checkpoint.}
            time: {type: string, format: date-time, description: That of the newest checkpoint.}
            replicated_height: {type: integer, description: Most relays have synced every message up to this height.}
            listed_count: {type: integer, description: The messages that the checkpoints have listed.}
            missing_count: {type: integer, description: The listed messages that this node has yet to fetch.}
            pooled_count: {type: integer, description: The messages of any sender that await a checkpoint at this node.}
            oldest_pooled_seconds: {type: number}
        history_cursor: {type: string, description: "The last entry that reorder_until lists after an earlier one, if any."}
        end_cursor: {type: string, description: The cursor after which only future deliveries follow.}
        idempotency_stamp: {type: string, description: The opaque value of the Idempotency-Stamp header for a submission that starts now.}
        counters: {type: object, additionalProperties: {type: integer}, description: Event counts since the start.}
