openapi: 3.1.0
info:
  title: Muster
  version: "1"
  description: Every peer serves these calls to the people and programs of its own site.
security:
  - token: []

paths:
  /v1/status:
    get:
      summary: Whether this peer is ready.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      summary: The members of the pact, whether they are up or not.
      responses:
        "200":
          description: Sorted by name.
          content:
            application/json:
              schema:
                type: object
                required: [members]
                properties:
                  members:
                    type: array
                    items:
                      type: object
                      required: [site, kind, region]
                      properties:
                        site: {type: string}
                        kind: {type: string}
                        region: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/keys:
    get:
      summary: The members' public keys, for checking the signatures in an answer.
      responses:
        "200":
          description: By site, in X.509 encoding and base 64.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys: {type: object, additionalProperties: {type: string}}
                  members: {type: array, items: {type: object}, description: As in /v1/members.}
                  former_keys:
                    description: Keys that were replaced, or whose sites have left. Old answers bear their signatures.
                    type: object
                    additionalProperties: {type: array, items: {type: string}}
                  cell_size: {type: integer, description: As in the charter. 0 for the usual size.}
                  founders:
                    description: Those that the charter names with this key, and so every manifest must.
                    type: array
                    items: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/contributions/{id}:
    get:
      summary: Compute again the rows that this site put into an answer. For administrators.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: One output for each set of rows that left the site.
          content:
            application/json:
              schema:
                type: object
                required: [site, snapshot, sequence, bytes, outputs]
                properties:
                  site: {type: string}
                  snapshot: {type: string}
                  sequence: {type: integer}
                  bytes: {type: integer}
                  rows_digest: {type: string, description: "The hash that the site signed, if its audit log has it."}
                  replayed_digest: {type: string, description: "The hash of these rows, if the audit log has the question."}
                  matches: {type: boolean, description: "Whether the two hashes are the same, if both are known. Absent if they differ and the question has several right results."}
                  note: {type: string, description: Why these rows may not be the ones that the site sent.}
                  since_withdrawn: {const: true, description: "Present if the site has withdrawn records since, and retention has dropped none."}
                  since_dropped_before:
                    type: string
                    format: date-time
                    description: Retention has dropped older records since the answer was made.
                  outputs:
                    type: array
                    items:
                      type: object
                      required: [count]
                      properties:
                        count: {type: integer}
                        rows: {type: array, items: {type: array}}
                        not_shown: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/counters:
    get:
      summary: What this peer has done since it started, and what it holds now.
      responses:
        "200":
          description: Names may change between versions.
          content:
            application/json:
              schema: {type: object, additionalProperties: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      summary: What is wrong at this site, and how to mend it.
      responses:
        "200":
          description: docs/operating.md lists the problems' codes.
          content:
            application/json:
              schema:
                type: object
                required: [site, ready, members, links, outbound_only, clock_ahead_ms, disk_free_bytes, answers, problems]
                properties:
                  site: {type: string}
                  ready: {type: boolean}
                  members: {type: integer}
                  links: {type: integer}
                  outbound_only: {type: boolean, description: Other members cannot dial this site.}
                  clock_ahead_ms: {type: integer}
                  unnoted_batches: {type: integer, description: "How many batches were acknowledged before enough members had noted them, since the peer started."}
                  disk_free_bytes: {type: integer}
                  newest_record_age_ms: {type: integer}
                  memory: {$ref: '#/components/schemas/MemoryShare'}
                  answers:
                    type: object
                    description: The copies of answers on this disk, and this site's daily quota.
                    required: [copies, bytes, room_bytes, quota_used_bytes, quota_bytes]
                    properties:
                      copies: {type: integer}
                      bytes: {type: integer}
                      room_bytes: {type: integer}
                      quota_used_bytes: {type: integer}
                      quota_bytes: {type: integer}
                  problems:
                    type: array
                    items:
                      type: object
                      required: [code, message]
                      properties:
                        code: {type: string}
                        message: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/roster:
    get:
      summary: The members with their addresses and keys, and this peer's link to each.
      responses:
        "200":
          description: A peer has links to only some members; of the rest it says "none".
          content:
            application/json:
              schema:
                type: object
                required: [members, stewards]
                properties:
                  stewards: {type: array, items: {type: string}}
                  members:
                    type: array
                    items:
                      type: object
                      required: [site, kind, region, address, key, link]
                      properties:
                        site: {type: string}
                        kind: {type: string}
                        region: {type: string}
                        address: {type: string}
                        key: {type: string, description: A fingerprint.}
                        link: {type: string, enum: [self, up, silent, none]}
                        version: {type: string, description: The release that the site ran when a member last saw it.}
                        silent_ms: {type: integer, description: How long other members have looked for the site in vain.}
                        outbound_only: {type: boolean}
                        clock_ahead_ms: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Publish signed records, such as expulsions, a resignation or an amendment.
      description: Sites that leave first hand over their stored answers. Until they have, the reply is a 503.
      requestBody:
        required: true
        description: The record's file, as `muster steward` or `muster site` wrote it.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: A majority has stored it. This site's own resignation is with another member.
          content:
            application/json:
              schema:
                type: object
                required: [sites, stewards, members]
                properties:
                  sites:
                    type: array
                    items:
                      type: object
                      required: [site, member]
                      properties:
                        site: {type: string}
                        member: {type: boolean}
                  stewards: {type: array, items: {type: string}}
                  members: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/roster/records:
    get:
      summary: Every signed record in the roster, for the steward who writes an amendment.
      responses:
        "200":
          description: The file that `muster pact export` saves.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records: {type: string, description: In Base64.}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources:
    get:
      summary: What has become of each log source's records since the peer started. For those who may ingest or administer.
      responses:
        "200":
          description: One entry for each source in the configuration; all blocklists share one.
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties:
                  sources:
                    type: array
                    items:
                      type: object
                      required: [name, stored, skipped, malformed, latest_problems]
                      properties:
                        name: {type: string}
                        trouble: {description: "What holds the source up just now, or null."}
                        stored: {type: integer}
                        skipped: {type: integer}
                        malformed: {type: object, additionalProperties: {type: integer}}
                        latest_problems: {type: array, items: {type: string}}
                        exporters:
                          description: The addresses that have sent records to a source that listens.
                          type: array
                          items:
                            type: object
                            properties:
                              address: {type: string}
                              number: {type: integer, description: Its label in the metrics.}
                              records: {type: integer}
                              records_in_last_minute: {type: integer}
                              seconds_since_last_record: {type: integer}
                              usual_pause_seconds: {type: integer}
                              silent: {type: boolean}
                              lost_datagrams: {type: integer, description: Of NetFlow v9 and sFlow.}
                              lost_records: {type: integer, description: Of NetFlow v5 and IPFIX.}
                              hosts:
                                type: array
                                description: The hosts that its lines name.
                                items:
                                  type: object
                                  properties:
                                    name: {type: string}
                                    records: {type: integer}
                                    seconds_since_last_record: {type: integer}
                                    usual_pause_seconds: {type: integer}
                                    silent: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/batches:
    get:
      summary: For the operator. List this site's batches.
      parameters:
        - {name: before, in: query, schema: {type: integer, minimum: 1}, description: Only those before this sequence.}
        - {name: import, in: query, schema: {type: string}, description: Only those of this import.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: The newest first.
          content:
            application/json:
              schema:
                type: object
                required: [batches]
                properties:
                  batches:
                    type: array
                    items:
                      type: object
                      required: [sequence, committed_at, kind, source, import, rows, held_records, removed_rows, withdrawn_by]
                      properties:
                        sequence: {type: integer}
                        first_sequence: {type: integer, description: Withdrawing it takes the batches from this one on. It is earlier if a shipper's batch took several numbers.}
                        committed_at: {type: string, format: date-time}
                        kind: {enum: [flows, firewall, blocklist, withdrawal, erasure, size_limit, held_dropped, null], description: Null for log records from before store format 5.}
                        source: {type: [string, "null"]}
                        import: {type: [string, "null"]}
                        rows: {type: integer, description: How many it added or took away.}
                        held_records: {type: integer}
                        removed_rows: {type: integer, description: How many of its log records have been withdrawn since.}
                        withdrawn_by: {type: [integer, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/batches/{sequence}:
    delete:
      summary: For the operator. Withdraw a batch's rows, held records and gaps.
      description: Withdrawing the blocklist in force brings back the one before it. A batch that took records away gives a 409.
      parameters: [{name: sequence, in: path, required: true, schema: {type: integer}}]
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    get:
      summary: For the operator. List this site's imports.
      responses:
        "200":
          description: The newest first.
          content:
            application/json:
              schema:
                type: object
                required: [imports]
                properties:
                  imports:
                    type: array
                    items:
                      type: object
                      required: [id, sources, first_batch, last_batch, committed_at, rows, withdrawn]
                      properties:
                        id: {type: string}
                        sources: {type: array, items: {type: string}}
                        first_batch: {type: integer}
                        last_batch: {type: integer}
                        committed_at: {type: string, format: date-time}
                        rows: {type: integer}
                        withdrawn: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/{id}:
    delete:
      summary: For the operator. Withdraw all the batches of an import at once.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - name: with_shared
          in: query
          description: Also withdraw records that other sources have delivered too. Otherwise those give a 409.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures:
    post:
      summary: For the operator. Erase the log records from or to an address, and the held records that name it.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [address], properties: {address: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/held:
    get:
      summary: For the operator. Count the records that are held in doubt, by source and cause.
      responses:
        "200":
          description: The largest group first.
          content:
            application/json:
              schema:
                type: object
                required: [held]
                properties:
                  held:
                    type: array
                    items:
                      type: object
                      required: [source, cause, explanation, records, since, example]
                      properties:
                        source: {type: string}
                        cause: {type: string}
                        explanation: {type: string}
                        records: {type: integer}
                        since: {type: string, format: date-time}
                        example: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/held/store:
    post:
      summary: For the operator. Store held records. If none matches, the reply is a 404.
      requestBody: {$ref: "#/components/requestBodies/HeldSelection"}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/held/drop:
    post:
      summary: For the operator. Drop held records. If none matches, the reply is a 404.
      requestBody: {$ref: "#/components/requestBodies/HeldSelection"}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pact/open:
    post:
      summary: Say that this is the pact's first start, or that this site is still its only member. Harmless at a site that has a vote.
      responses:
        "200":
          description: The site has taken the word.
          content:
            application/json:
              schema:
                type: object
                required: [members]
                properties:
                  members: {type: integer}
        default: {$ref: "#/components/responses/Error"}

  /v1/recovery/accept:
    post:
      summary: Accept the loss of this site's own logs. Harmless when nothing was lost.
      parameters:
        - name: withdrawals
          in: query
          description: Which lost withdrawals to give up. With `none`, a site that knows of any gives a 409.
          schema: {type: string, enum: [none, known, any], default: none}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables:
    get:
      summary: The tables, their columns, and the names of the functions.
      responses:
        "200":
          description: The same at every site.
          content:
            application/json:
              schema:
                type: object
                required: [tables, functions]
                properties:
                  functions: {type: array, items: {type: string}}
                  tables:
                    type: array
                    items:
                      type: object
                      required: [name, columns]
                      properties:
                        name: {type: string}
                        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/flows:
    post:
      summary: Append one batch of flows.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {$ref: "#/components/requestBodies/Batch"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/firewall:
    post:
      summary: Append one batch of firewall events.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {$ref: "#/components/requestBodies/Batch"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/blocklist:
    put:
      summary: Replace this site's blocklist.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/ImportNotes"}]
      requestBody: {$ref: "#/components/requestBodies/Batch"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs/{format}:
    post:
      summary: Store a log shipper's batch, in the format that the devices wrote.
      description: A batch with the token, format, Idempotency-Key and content of an earlier one is not stored again. Records that may be either repeats or new are held. If some records are malformed, the others are stored, and the reply counts them. A full disk gives 503.
      parameters:
        - {name: format, in: path, required: true, schema: {type: string}, description: "jsonl, zeek, suricata, netfilter, pf, asa, fortigate, mikrotik, proxmox or paloalto."}
        - {name: field, in: query, schema: {type: string}, description: The member of each JSON object that holds the log's line.}
        - {name: time_field, in: query, schema: {type: string}, description: The member that dates a wrapped line without a time.}
        - {name: map, in: query, schema: {type: string}, description: "For jsonl, as in ts=time,src_ip=source.ip."}
        - {name: time_zone, in: query, schema: {type: string}, description: For times that have none.}
        - {name: header, in: query, schema: {enum: [hosts]}, description: The word after a syslog line's time is always a host's name.}
        - {name: default_action, in: query, schema: {type: string}, description: For firewall lines that name no verdict.}
        - {name: Content-Encoding, in: header, schema: {enum: [gzip, identity]}}
      requestBody:
        required: true
        description: Lines, or a JSON array of objects. Up to 16 MB once unpacked.
        content:
          "*/*":
            schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/records:
    post:
      summary: For `muster import`. Stores those of a file's records that this site lacks.
      requestBody:
        required: true
        description: Up to 16 MB, in a form that only Muster reads.
        content:
          application/x-protobuf:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: What became of the records.
          content:
            application/x-protobuf:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/replacements:
    post:
      summary: For the operator's `muster import --replace`. Puts files' records in the place of their old rows, all or none.
      requestBody:
        required: true
        description: Up to 256 MB, in a form that only Muster reads.
        content:
          application/x-protobuf:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: What became of the records.
          content:
            application/x-protobuf:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/progress:
    post:
      summary: For `muster import`. Says how much of some logs this site has stored.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {logs: {type: array, items: {type: string}}}}
      responses:
        "200":
          description: The progress of each log that the site knows, in a form that only Muster reads.
          content:
            application/json:
              schema:
                type: object
                required: [logs]
                properties: {logs: {type: object, additionalProperties: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/imports/end:
    post:
      summary: For `muster import`. Waits up to ten seconds until other members have noted every batch with old records.
      responses:
        "200":
          description: Whether they have.
          content:
            application/json:
              schema: {type: object, required: [noted], properties: {noted: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/queries:
    post:
      summary: Ask the pact. The reply comes by the deadline, plus one second at most.
      description: Hanging up cancels the query across the pact.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Question"}
      responses:
        "200":
          description: The answer, or a stream of events if `Accept` asks for one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
            text/event-stream:
              schema:
                description: The data of one event. `answer` or `error` is the last.
                oneOf:
                  - {title: started, type: object, required: [handle], properties: {handle: {type: string}}}
                  - {$ref: "#/components/schemas/Progress"}
                  - {$ref: "#/components/schemas/Answer"}
                  - {$ref: "#/components/schemas/Error"}
        "422":
          description: >-
            `query_failed` if the data broke the query. `too_expensive`, at once and with `advice`, if
            the question could not finish by its deadline even in an idle pact.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        "503":
          description: Refused, or an earlier answer that it reads is `unavailable`. There are no rows, and no ID.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Error"
                properties:
                  error:
                    if: {properties: {code: {const: refused}}}
                    then: {required: [members, reached, missing]}
        default: {$ref: "#/components/responses/Error"}
  /v1/pages/{page}:
    get:
      summary: A further page of a local answer. Pages are kept for ten minutes after their last use.
      parameters:
        - {name: page, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports:
    post:
      summary: A local answer of one page, as a file for another tool.
      parameters:
        - {name: format, in: query, required: true, schema: {enum: [blocklist, stix, csv]}}
        - {name: column, in: query, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Answer"}
      responses:
        "200": {description: "The file, as for a stored answer."}
        default: {$ref: "#/components/responses/Error"}
  /v1/budgets:
    get:
      summary: What other sites will still release to this one in this hour.
      parameters:
        - {name: sites, in: query, schema: {type: string}, description: "Up to 64 names, with commas between. By default all, or 64 of a larger pact."}
      responses:
        "200":
          description: By site, and then by rule. A site that did not reply has no `budgets`.
          content:
            application/json:
              schema:
                type: object
                required: [sites]
                properties:
                  sites:
                    type: array
                    items:
                      type: object
                      required: [site]
                      properties:
                        site: {type: string}
                        budgets:
                          type: object
                          additionalProperties: {type: object, properties: {left: {type: integer}, per_query: {type: integer}, per_hour: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      summary: The newest 500 entries of the last week's audit log, newest first. For administrators.
      parameters:
        - {name: site, in: query, schema: {type: string}, description: Only this site's questions.}
      responses:
        "200":
          description: The entries, as `muster audit --json` gives them, but without receipts and plans.
          content:
            application/json:
              schema: {type: object, required: [since, entries], properties: {since: {type: string}, entries: {type: array, items: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/grants:
    get:
      summary: The grants that are in force. For administrators.
      responses:
        "200":
          description: The grants.
          content:
            application/json:
              schema: {type: object, required: [grants], properties: {grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Multiply the limits on disclosure of the sites that match every list given, for a time. For administrators.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Sites"
              required: [times, expires_in_ms]
              properties:
                times: {type: integer, minimum: 2, maximum: 1000}
                expires_in_ms: {type: integer, minimum: 1, maximum: 2592000000}
      responses:
        "200":
          description: The grant, once it is on the disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Grant"}
        default: {$ref: "#/components/responses/Error"}
  /v1/grants/{id}:
    delete:
      summary: End a grant. For administrators.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The grants that remain.
          content:
            application/json:
              schema: {type: object, required: [grants], properties: {grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/lists:
    post:
      summary: Read a file of indicators, plain or CSV, as a table for a question. Nothing is stored.
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200":
          description: The table, and what was left out of it.
          content:
            application/json:
              schema:
                type: object
                required: [columns, rows, skipped, notes]
                properties:
                  columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
                  rows: {type: array, maxItems: 100000, items: {type: array}}
                  tlp: {enum: [amber, red], description: Present if the file is marked with a restriction. Send it with the table.}
                  skipped: {type: integer, description: The records that had no address.}
                  notes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/list-hashes:
    post:
      summary: Name a question's lists as its answer would. Nothing is asked or stored.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Question"}
      responses:
        "200":
          description: Each list's name, rows and hash.
          content:
            application/json:
              schema:
                type: object
                required: [lists]
                properties:
                  lists:
                    type: array
                    items:
                      type: object
                      required: [name, rows, sha256]
                      properties:
                        name: {type: string}
                        rows: {type: integer}
                        sha256: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/context:
    post:
      summary: Give the owner and country of addresses or networks, from this peer's MMDB files.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [addresses]
              properties:
                addresses: {type: array, maxItems: 100000, items: {type: string}}
      responses:
        "200":
          description: One entry for each address, in order. It is no part of any answer.
          content:
            application/json:
              schema:
                type: object
                required: [databases, context]
                properties:
                  databases:
                    type: array
                    items:
                      type: object
                      required: [type, built_at]
                      properties:
                        type: {type: string}
                        built_at: {type: string, format: date-time}
                  context:
                    type: array
                    items:
                      type: object
                      required: [address, asn, owner, country]
                      properties:
                        address: {type: string}
                        asn: {type: [integer, "null"]}
                        owner: {type: [string, "null"]}
                        country: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{handle}:
    delete:
      summary: Cancel a streamed query across the pact.
      parameters:
        - {name: handle, in: path, required: true, schema: {type: string}, description: From the `started` event.}
      responses:
        "200":
          description: False if the query had ended already.
          content:
            application/json:
              schema: {type: object, required: [cancelled], properties: {cancelled: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/answers/{id}:
    get:
      summary: Fetch an answer again, from any peer. Answers do not expire.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The very bytes that the query returned.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/answers:
    get:
      summary: The history of this site's last 1,000 answers, newest first.
      parameters:
        - {name: limit, in: query, schema: {type: integer, default: 50}}
        - {name: analyst, in: query, schema: {type: string}}
        - {name: contains, in: query, schema: {type: string}, description: "Text in the SQL, in either case."}
      responses:
        "200":
          description: SQL is cut short at 2,000 characters.
          content:
            application/json:
              schema:
                type: object
                required: [answers]
                properties:
                  answers:
                    type: array
                    items:
                      type: object
                      required: [id, sql, analyst, as_of, answered_at, rows, covered, members]
                      properties:
                        id: {type: string}
                        sql: {type: string}
                        analyst: {type: string}
                        as_of: {type: string, format: date-time}
                        answered_at: {type: string, format: date-time}
                        scope: {type: string, description: "Which sites were asked, in words. Absent if all were."}
                        rows: {type: integer}
                        covered: {type: integer}
                        members: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports/{id}:
    get:
      summary: An answer as a file for a firewall, a threat intelligence platform or a spreadsheet.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: format, in: query, required: true, schema: {enum: [blocklist, stix, csv]}}
        - {name: column, in: query, schema: {type: string}, description: Needed if several columns hold addresses or networks.}
      responses:
        "200":
          description: The file, as an attachment. Every peer gives the same bytes.
          content:
            text/plain: {schema: {type: string}}
            application/stix+json;version=2.1: {schema: {type: object}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/saved-questions:
    get:
      summary: The questions that are saved at this site.
      responses:
        "200":
          description: Sorted by name, and without their `tables`.
          content:
            application/json:
              schema:
                type: object
                required: [saved_questions]
                properties:
                  saved_questions: {type: array, items: {$ref: "#/components/schemas/SavedQuestion"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-questions/{name}:
    get:
      summary: One saved question. To ask it, post its `question` to /v1/queries.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/SavedQuestion"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Save a question. Only the analyst who saved it, or an administrator, may replace it, and it stays that analyst's.
      parameters: [{$ref: "#/components/parameters/Name"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [question]
              properties:
                description: {type: string, maxLength: 2000}
                question: {$ref: "#/components/schemas/Question"}
      responses:
        "200": {$ref: "#/components/responses/SavedQuestion"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a saved question, and stop it if it is standing.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/standing-questions:
    get:
      summary: The saved questions that this site asks at an interval. See docs/standing.md.
      responses:
        "200":
          description: Sorted by name, and without their `events`.
          content:
            application/json:
              schema:
                type: object
                required: [standing_questions]
                properties:
                  standing_questions: {type: array, items: {$ref: "#/components/schemas/StandingQuestion"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/standing-questions/{name}:
    get:
      summary: One standing question, with its latest events.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/StandingQuestion"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Start asking a saved question at an interval, or change how it is asked.
      parameters: [{$ref: "#/components/parameters/Name"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [every_ms]
              properties:
                every_ms: {type: integer, minimum: 1000, maximum: 2592000000}
                expires_in_ms: {type: integer, minimum: 1000, maximum: 2592000000, description: "By default a week, or for ever if the saved question is local."}
                webhook: {type: string, description: A URL that the operator allows. Each event is posted to it.}
                webhook_secret: {type: string, description: The key for the header Muster-Signature.}
                key_columns: {type: array, items: {type: string}, description: What identifies a row.}
                only_new: {type: boolean, default: false, description: Do not report changed values.}
                keep_webhook: {type: boolean, default: false, description: "Keep the present webhook unless one is given, and likewise its secret."}
                dry_run: {type: boolean, default: false, description: Only check the settings. The question need not be saved yet.}
                local: {type: boolean, default: false, description: For a dry run. Whether the question that will be saved is local.}
      responses:
        "200":
          description: The standing question, or for a dry run, only that the settings would do.
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/StandingQuestion"}
                  - {type: object, required: [dry_run], properties: {dry_run: {const: true}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Renew a standing question for another lifetime, from now.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/StandingQuestion"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Stop a standing question. It stays saved.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/named-lists:
    get:
      summary: The lists that this peer keeps fresh, and that its questions read as tables. See docs/watching.md.
      responses:
        "200":
          description: Sorted by name.
          content:
            application/json:
              schema:
                type: object
                required: [named_lists]
                properties:
                  named_lists: {type: array, items: {$ref: "#/components/schemas/NamedList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/named-lists/{name}:
    get:
      summary: One named list, without its rows.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/NamedList"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: For the operator. Add a named list, or change its source.
      description: It is fetched before the reply. If that gives no usable list, the status is 400 and nothing changes.
      parameters: [{$ref: "#/components/parameters/Name"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                url: {type: string, description: Of a feed. Give this or `file`.}
                file: {type: string, description: An absolute path on the peer's machine.}
                refresh_ms: {type: integer, minimum: 1000, maximum: 2592000000, description: "By default, as before, or an hour."}
                tlp: {enum: [clear, green, amber, red], description: "By default, the restriction that the list has, or else as its text is marked."}
      responses:
        "200": {$ref: "#/components/responses/NamedList"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: For the operator. Remove a named list.
      parameters: [{$ref: "#/components/parameters/Name"}]
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/networks:
    get:
      summary: This site's own networks, which its exports leave out.
      responses:
        "200":
          description: The networks, as they are configured.
          content:
            application/json:
              schema:
                type: object
                required: [networks]
                properties:
                  networks: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pseudonyms/{address}:
    get:
      summary: Resolve one of this site's own hosts, given its address or its pseudonym.
      parameters:
        - {name: address, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The host. Anything that is not a masked host of this site gets 404.
          content:
            application/json:
              schema:
                type: object
                required: [address, pseudonym]
                properties:
                  address: {type: string}
                  pseudonym: {type: string}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A token of this peer's site.}

  parameters:
    Name:
      name: name
      in: path
      required: true
      schema: {type: string, maxLength: 80}
      description: A saved question's name. It begins with a letter or a digit, and has no slash.
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string, maxLength: 256}
      description: A key that was seen before stores nothing, and gives the first reply again.
    ImportNotes:
      name: Import-Notes
      in: header
      schema: {type: string}
      description: For `muster import`. The import's ID and what it holds of the list, in a form that only Muster reads.

  requestBodies:
    HeldSelection:
      required: true
      description: A field that is left out matches any.
      content:
        application/json:
          schema: {type: object, properties: {source: {type: string}, cause: {type: string}}}
    Batch:
      required: true
      description: RFC 4180 with a header line, up to 64 MB. An empty field is NULL; times are ISO 8601.
      content:
        application/x-ndjson:
          schema: {type: string}
        text/csv:
          schema: {type: string}

  responses:
    Error:
      description: docs/api.md lists the codes.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    NamedList:
      description: The named list.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/NamedList"}
    Deleted:
      description: It is gone.
      content:
        application/json:
          schema: {type: object, required: [deleted], properties: {deleted: {const: true}}}
    SavedQuestion:
      description: The question, as it is on disk.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/SavedQuestion"}
    StandingQuestion:
      description: Its settings and its state.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/StandingQuestion"}
    Status:
      description: The peer's state.
      content:
        application/json:
          schema:
            type: object
            required: [site, ready, recovering, members]
            properties:
              site: {type: string}
              ready: {type: boolean, description: Joined and caught up on the roster and on answers.}
              recovering: {type: boolean, description: Its logs went back in time and the loss is not yet accepted.}
              members: {type: integer}
    Receipt:
      description: The batch is on disk.
      headers:
        Idempotent-Replayed:
          description: True if the key had been seen before, so that this call stored nothing.
          schema: {type: boolean}
        Batch-Noted:
          description: False if too few other members have noted the batch as yet, so that its loss with this site's machine could go unnoticed.
          schema: {type: boolean}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Receipt"}
    Change:
      description: The change is on disk, as a batch of its own.
      headers:
        Batch-Noted:
          description: As for any other batch.
          schema: {type: boolean}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Receipt"}

  schemas:
    MemoryShare:
      type: object
      description: A part of the process's memory. Its own parts add up to it.
      required: [name, bytes]
      properties:
        name: {type: string}
        bytes: {type: integer}
        held_bytes: {type: integer, description: What is beyond `bytes` has been borrowed from the pool.}
        parts: {type: array, items: {$ref: '#/components/schemas/MemoryShare'}}
    Receipt:
      type: object
      required: [rows, snapshot, sequence]
      properties:
        rows: {type: integer, description: "How many were added or, by a withdrawal or an erasure, taken away."}
        snapshot: {type: string}
        sequence: {type: integer, minimum: 1}
        expired_rows:
          type: integer
          minimum: 1
          description: How many of the rows are older than the site's retention by age allows, and so in no answer. Absent if none is.
        held_records: {type: integer, minimum: 1, description: How many of its records are held in doubt.}
        withdrawn_rows: {type: integer, minimum: 1, description: How many earlier rows it took away.}
        malformed_records: {type: integer, description: "How many of a shipper's records cannot be read. Absent if none."}
        problems: {type: array, items: {type: string}, description: The place and the fault of the first ten of those.}
        unmatched_mappings: {type: array, items: {type: string}, description: "Each column=field of a shipper's map whose field no record of this batch has. Absent if there is none."}
    Grant:
      type: object
      required: [id, names, kinds, regions, times, until, granted_by]
      properties:
        id: {type: string}
        names: {type: array, items: {type: string}}
        kinds: {type: array, items: {type: string}}
        regions: {type: array, items: {type: string}}
        times: {type: integer}
        until: {type: string, format: date-time}
        granted_by: {type: string}
    Sites:
      type: object
      description: Only the members that match every list are asked. The manifest and the coverage are of those.
      properties:
        names: {type: array, minItems: 1, items: {type: string}}
        kinds: {type: array, minItems: 1, items: {type: string}}
        regions: {type: array, minItems: 1, items: {type: string}}
    Question:
      type: object
      required: [sql]
      properties:
        sql: {type: string}
        min_coverage: {type: number, minimum: 0, maximum: 1, default: 0.9}
        deadline_ms: {type: integer, minimum: 1, maximum: 600000, default: 20000}
        as_of: {type: string, format: date-time, description: What now() means.}
        until_as_of: {type: boolean, default: false, description: Read no record that is dated after as_of.}
        local: {type: boolean, default: false, description: "Ask this site's own logs alone, unmasked and under no budget. It needs the right `local`."}
        sites: {$ref: "#/components/schemas/Sites"}
        parameters: {type: array, items: {type: [string, integer, boolean, "null"]}, description: "The values of $1, $2 and so on."}
        require_sites: {type: array, items: {type: string}, description: Refuse unless these are covered.}
        max_lag_ms: {type: integer, minimum: 0, description: A site whose newest record is older is missing as stale.}
        checks: {type: string, enum: [all], description: Refuse to read an earlier answer with unchecked steps. Those of a new answer are always checked.}
        tables:
          type: object
          description: The analyst's own lists by name, with up to 100,000 rows in all. Every site that is asked can see them.
          additionalProperties:
            type: object
            required: [columns, rows]
            properties:
              columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
              rows: {type: array, items: {type: array}}
              tlp: {enum: [clear, green, amber, red], description: "An amber list needs a local question or the sites' names, and a red one a local question."}
    Answer:
      type: object
      required: [sql, as_of, columns, rows, manifest]
      oneOf: [{required: [id]}, {required: [local, total_rows]}]
      properties:
        local: {type: boolean, description: "Present for a local question, whose answer has no ID and no signatures."}
        sites: {$ref: "#/components/schemas/Sites"}
        total_rows: {type: integer, description: The rows of all the pages of a local answer.}
        next_page: {type: string, description: "Present unless this is a local answer's last page. See /v1/pages."}
        id: {type: string}
        sql: {type: string}
        as_of: {type: string, format: date-time}
        query: {type: string, description: Names the question in the sites' audit logs.}
        asked_by: {type: string}
        format: {type: integer, description: "2 since release 0.5.0, whose answers are signed whole. Absent in earlier and in local answers."}
        asker: {type: object, description: "The asking site's key, and its signature on all the text before. See `muster verify`."}
        lists:
          type: array
          description: The lists that the question read, if any.
          items:
            type: object
            required: [name, rows, sha256]
            properties:
              name: {type: string}
              rows: {type: integer}
              sha256: {type: string}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        rows: {type: array, maxItems: 100000, items: {type: array}}
        warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}}
        checked:
          type: object
          description: How many steps another member did again. Absent in local answers, and in those from before release 0.4.0.
          required: [steps, of]
          properties:
            steps: {type: integer}
            of: {type: integer}
        manifest:
          type: object
          description: Every member is in exactly one of the lists.
          required: [members, covered, missing]
          properties:
            members: {type: integer}
            covered:
              type: array
              items:
                type: object
                required: [site, snapshot, sequence, newest_record, retained_from]
                properties:
                  site: {type: string}
                  snapshot: {type: string}
                  sequence: {type: integer}
                  oldest_record: {type: [string, "null"], format: date-time, description: Absent from answers of the first release.}
                  newest_record: {type: [string, "null"], format: date-time}
                  retained_from: {type: [string, "null"], format: date-time}
                  newest_timely_record: {type: [string, "null"], format: date-time, description: Present if the newest record was dated far ahead when it came. max_lag_ms then goes by this.}
                  silence: {enum: [some_hours, all_hours], description: Present if a log that the question reads has no record in hours of its window.}
                  masked: {type: boolean, description: Present if the site showed its own hosts as pseudonyms.}
                  held_records: {type: integer, minimum: 1, description: "Records of any time that the site holds in doubt, and that are in no answer."}
                  late_records:
                    type: array
                    description: Only in a standing question's answer, for a site that has looked. The times of earlier ticks whose records it has only just stored.
                    items:
                      type: object
                      required: [from, to]
                      properties:
                        from: {type: string, format: date-time}
                        to: {type: string, format: date-time}
                        cause: {const: not_stored}
                  gaps:
                    type: array
                    description: Spans of which the site knows that it lacks records, if they touch the times that the question reads.
                    maxItems: 12
                    items:
                      type: object
                      required: [from, to, cause]
                      properties:
                        from: {type: string, format: date-time}
                        to: {type: string, format: date-time}
                        cause: {type: string}
                        records: {type: integer, description: Absent if unknown.}
            missing: {$ref: "#/components/schemas/Missing"}
            seals: {type: array, items: {type: object}, description: Aggregators' signatures.}
            steps: {type: array, items: {type: object}, description: Reducers' signatures on the digests of what they read and wrote.}
            root: {type: object, description: The root's signature. See `muster verify`.}
    SavedQuestion:
      type: object
      required: [name, description, saved_by, saved_at, question]
      properties:
        name: {type: string}
        description: {type: string}
        saved_by: {type: string}
        saved_at: {type: string, format: date-time}
        question: {$ref: "#/components/schemas/Question"}
    NamedList:
      type: object
      required: [name, source, refresh_ms, tlp, rows, columns, refreshed_at, newest_entry_at, stale, problem, notes]
      properties:
        name: {type: string}
        source: {type: string, description: "The feed's host, or the file's path."}
        refresh_ms: {type: integer}
        tlp: {enum: [clear, green, amber, red]}
        rows: {type: integer}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        refreshed_at: {type: string, format: date-time}
        newest_entry_at: {type: string, format: date-time}
        stale: {type: boolean, description: "A refresh has failed or is overdue, and the last good list is in force."}
        problem: {type: [string, "null"]}
        notes: {type: array, items: {type: string}, description: What was left out of it.}
    StandingQuestion:
      type: object
      required: [name, analyst, state, problem, every_ms, paced_every_ms, expires_at, webhook, key_columns,
                 only_new, last_tick, last_answer, undelivered, webhook_problem]
      properties:
        name: {type: string}
        analyst: {type: string}
        state: {enum: [waiting, answering, unanswered, paused, expired]}
        problem: {type: [string, "null"], description: Why it is unanswered or paused.}
        every_ms: {type: integer}
        paced_every_ms: {type: integer, description: "The real interval. It is longer if the budgets demand that, and shorter if the question's window is."}
        local: {type: boolean, description: Only tokens with the right `local` are shown such a question.}
        sweeps:
          type: array
          description: The named lists whose new entries are sought in older logs, and the latest sweep of each.
          items:
            type: object
            required: [list, as_of, entries, rows, problem, warnings]
            properties:
              list: {type: string}
              as_of: {type: [string, "null"], format: date-time}
              entries: {type: integer}
              rows: {type: integer}
              problem: {type: [string, "null"]}
              warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}}
        expires_in_ms: {type: [integer, "null"], description: How long it lasts from each renewal. Null is for ever.}
        expires_at: {type: [string, "null"], format: date-time}
        webhook: {type: [string, "null"], description: The URL without its path.}
        key_columns: {type: array, items: {type: string}}
        only_new: {type: boolean}
        last_tick:
          type: [object, "null"]
          required: [as_of, outcome, rows, covered, members]
          properties:
            as_of: {type: string, format: date-time}
            outcome: {enum: [reported, unchanged, unanswered]}
            rows: {type: integer}
            covered: {type: integer}
            members: {type: integer}
            warnings: {type: [array, "null"], items: {$ref: "#/components/schemas/Warning"}}
        last_answer: {type: [string, "null"], description: The ID that was last reported.}
        last_report:
          type: [object, "null"]
          description: When rows were last reported, and how many.
          properties:
            at: {type: string, format: date-time}
            appeared: {type: integer}
            changed: {type: integer}
            sweep: {type: [string, "null"]}
        dropped_reports: {type: integer, description: Reports of rows that are no longer among the events.}
        warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}, description: "`not_swept` and `unknown_window`, which follow from its SQL."}
        undelivered: {type: integer, description: Events that wait for the webhook.}
        webhook_problem: {type: [string, "null"]}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}, description: Newest first.}
    Warning:
      type: object
      required: [code, message]
      properties:
        code: {type: string, description: "Such as `never_matches`, `withheld`, `partial_window`, `gaps` or `masked`."}
        message: {type: string}
    Event:
      description: What a standing question posts to its webhook.
      type: object
      required: [event, type, site, question, at, text, last_answer]
      properties:
        event: {type: string, description: The same each time that this event is posted.}
        type: {enum: [rows, warnings, unanswered, recovered, expired]}
        site: {type: string}
        question: {type: string}
        at: {type: string, format: date-time}
        text: {type: string}
        last_answer: {type: [string, "null"], description: The ID that was reported before this event.}
        answer: {type: string, description: The ID of the stored answer that has these rows.}
        as_of: {type: string, format: date-time}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        appeared: {type: array, maxItems: 50, items: {type: array}}
        changed: {type: array, maxItems: 50, items: {type: array}}
        part: {type: integer, description: "A local answer is not stored, so its rows are listed over as many events as they need."}
        parts: {type: integer}
        snapshot: {type: string, description: The one that a local question read.}
        lists: {type: array, items: {type: object}, description: "The name, rows and sha256 of each list that a local question was given."}
        sweep: {type: [string, "null"], description: The named list whose new entries were sought in older logs.}
        appeared_count: {type: integer}
        changed_count: {type: integer}
        covered: {type: integer}
        members: {type: integer}
        warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}}
        new_gaps:
          type: array
          maxItems: 50
          description: The gaps that no earlier event has told of.
          items:
            type: object
            properties:
              site: {type: string}
              cause: {type: string}
              from: {type: string, format: date-time}
              to: {type: string, format: date-time}
        code: {type: string, description: "The error that a client would have got, `paused`, `skipped` or `sweep_failed`."}
        from: {type: string, format: date-time, description: The start of the time that was skipped.}
        until: {type: string, format: date-time}
        message: {type: string}
        reached: {type: integer}
        missing: {$ref: "#/components/schemas/Missing"}
    Progress:
      title: progress
      type: object
      required: [members, reached, newly_reached, missing]
      properties:
        members: {type: integer}
        reached: {type: integer}
        newly_reached: {type: array, items: {type: string}, description: Since the last event.}
        missing: {$ref: "#/components/schemas/Missing"}
    Column:
      type: object
      required: [name, type]
      properties:
        name: {type: string}
        type: {type: string, description: As PostgreSQL names it.}
    Missing:
      type: array
      items:
        type: object
        required: [site, reason]
        properties:
          site: {type: string}
          reason: {enum: [unreachable, late, declined, stale, recovering, overloaded, failed, outdated]}
          rule:
            description: For a site that has declined. The amounts below are in this rule's unit, to two digits.
            enum: [disclosed_rows, listed_addresses, disclosed_bytes, statistics_bytes, widespread_bytes, transit_bytes, work_millis, audit_bytes,
                   questions, columns, replay, malformed]
          needed: {type: integer, description: What the question would have taken.}
          left: {type: integer, description: What is left of the asking site's budget for the hour.}
          per_query: {type: integer, description: "The most that one question may take, if this one needs more."}
          retry_after_seconds: {type: integer, description: When enough of the budget will have come back.}
    Error:
      type: object
      required: [error]
      additionalProperties: false
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string}
            message: {type: string}
            line: {type: integer, description: Where the SQL is wrong.}
            column: {type: integer}
            advice: {type: string, description: How to make a question cheaper. The message ends with it too.}
            members: {type: integer}
            reached: {type: integer}
            missing: {$ref: "#/components/schemas/Missing"}
            calls: {type: array, items: {type: string}, description: What there is instead of a path that was not found.}
