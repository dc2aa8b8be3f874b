openapi: 3.1.0
info:
  title: Fairbuzz host API
  version: 0.4.0
  description: >-
    Every node serves every route, and a write returns once it is durable. A request body is one JSON object of at most
    1 MiB. An unknown field gets 400, and null or an empty list in an optional field means absent, except that an empty
    allowed_players allows nobody. String lengths are in bytes of UTF-8.
    A list ends only with a null next. protocol.md describes rulings, evidence, the feed and the
    players' WebSocket at /v1/play.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7400
security:
  - apiKey: []

paths:
  /v1/rooms:
    get:
      operationId: listRooms
      summary: List the rooms that are not deleted
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/RoomPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createRoom
      summary: Create a room
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/RoomSettings"}}}
      responses:
        "200":
          description: A request with this idempotency_key created the room before.
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedRoom"}}}
        "201":
          description: The room is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedRoom"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    get:
      operationId: getRoom
      summary: Read a room's state and placement
      responses:
        "200":
          description: The room.
          content: {application/json: {schema: {$ref: "#/components/schemas/Room"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRoom
      summary: Close a room and delete its data
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      description: Needs the last question's ruling. Later backups omit the room's data; earlier ones keep it.
      responses:
        "204": {description: Every route of the room now returns 410.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/close:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    post:
      operationId: closeRoom
      summary: End all connections and make every outcome final
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      description: Needs the last question's ruling. All further changes are refused, except erasures and the deletion.
      responses:
        "204": {description: The room is closed.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/fencing-token:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    get:
      operationId: getRoomFencingToken
      summary: Get a fencing_token for a write to this room
      responses:
        "200": {$ref: "#/components/responses/FencingToken"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/players:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    get:
      operationId: listPlayers
      summary: List the invited, joined and banned players
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/PlayerPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/players/{player_id}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/PlayerId"
    delete:
      operationId: removePlayer
      summary: End a player's connections and release the seat
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      description: The token stays valid.
      responses:
        "204": {description: The player is removed.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/players/{player_id}/erase:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/PlayerId"
    post:
      operationId: erasePlayer
      summary: Remove a player, and erase their evidence, reasons and list entries
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      description: >-
        Rankings, outcomes, disqualifications and a ban remain. Also works in a closed or restored room. Gets question_open
        while the player is part of an open question. Earlier backups keep the data.
      responses:
        "204": {description: No route returns the erased data any more.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/bans/{player_id}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/PlayerId"
    put:
      operationId: banPlayer
      summary: Remove a player and refuse later joins
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      description: Bound answers stand.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReasonRequest"}}}
      responses:
        "204": {description: The ban is durable.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: liftBan
      summary: Lift a ban
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      responses:
        "204": {description: The player may join again.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/media:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    put:
      operationId: announceMedia
      summary: Replace the list of sealed files that the room's clients preload
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MediaRequest"}}}
      responses:
        "204": {description: The announcement is durable.}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getMedia
      summary: Read the announced list, and how many players have loaded it
      responses:
        "200":
          description: The list, which is empty at revision 0.
          content: {application/json: {schema: {$ref: "#/components/schemas/RoomMedia"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/media:
    post:
      operationId: announceMediaToRooms
      summary: Announce one list of sealed files to many rooms
      description: After 429 or 503, the rooms of the reachable shards may have the list. Repeat the whole request.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkMediaRequest"}}}
      responses:
        "200":
          description: The announcement is durable in every room that failures does not name.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkMediaResponse"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fencing-tokens:
    post:
      operationId: listFencingGroups
      summary: Get the fencing tokens for a write to many rooms
      description: Send one request to /v1/media or /v1/questions for each group, with its token.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FencingGroupRequest"}}}
      responses:
        "200":
          description: Each room is in one group, and at least one group is available.
          content: {application/json: {schema: {$ref: "#/components/schemas/FencingGroups"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/questions:
    post:
      operationId: openQuestions
      summary: Open one question in many rooms
      description: >-
        The request may take 1 MiB, and the question's size times the number of rooms 20 MiB. Check the status of each result.
        While a ruling is withheld, the room's next opening, its close and its deletion wait for up to 25 s, and then get 503
        ruling_withheld.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkOpenRequest"}}}
      responses:
        "200":
          description: One result for each room, in request order.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkOpenResponse"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    get:
      operationId: listQuestions
      summary: List the questions with their bodies and outcomes
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/QuestionPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/tokens:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    post:
      operationId: createTokens
      summary: Issue player tokens and endpoints
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: One entry for each player ID, in request order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    put:
      operationId: openQuestion
      summary: Open the room's next question
      description: Questions count from 1, and each needs the ruling of the one before.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Question"}}}
      responses:
        "200":
          description: A request with an equal JSON body opened the question before.
          content: {application/json: {schema: {$ref: "#/components/schemas/OpenedQuestion"}}}
        "201":
          description: The question is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/OpenedQuestion"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getQuestion
      summary: Read a question's body, and its progress or outcome
      responses:
        "200":
          description: The question.
          content: {application/json: {schema: {$ref: "#/components/schemas/QuestionState"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/awaited:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: listAwaitedPlayers
      summary: List the players for whom an open question waits
      description: Fails with upgrade_incomplete until every node runs 0.5.0 or later.
      responses:
        "200":
          description: The list is empty once the question is ruled.
          content: {application/json: {schema: {$ref: "#/components/schemas/AwaitedPlayerList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/close:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    post:
      operationId: closeQuestion
      summary: Rank the accepted answers now
      description: >-
        The ruling has close_reason closed_by_host, and its winner is not verified. A ruled question keeps its ruling.
        Fails with upgrade_incomplete until every node runs 0.5.0 or later.
      responses:
        "200":
          description: The ruling is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/void:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    put:
      operationId: voidQuestion
      summary: Void an open or ruled question
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReasonRequest"}}}
      responses:
        "200":
          description: The first judgement of this kind stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/Judgement"}}}
        "201":
          description: The judgement is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Judgement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/disqualifications/{player_id}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
      - $ref: "#/components/parameters/PlayerId"
    put:
      operationId: disqualifyPlayer
      summary: Disqualify a player from an open or ruled question
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReasonRequest"}}}
      responses:
        "200":
          description: The first judgement of this kind stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/Judgement"}}}
        "201":
          description: The judgement is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Judgement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/outcome:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: getOutcome
      summary: Read the winner after all judgements
      responses:
        "200":
          description: The current outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/certificate:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: getCertificate
      summary: Read the signed digest, body, judgements and winner
      description: >-
        The JWS has alg EdDSA, typ fairbuzz-certificate and the kid of a published key. Its payload has room_id,
        question, digest, body (null if release 0.1.0 ruled it), judgements, voided and winner, and
        judgements_may_be_missing in a restored room. It has room_closed: true once no judgement can follow. It is signed when read;
        of two certificates, the one with more judgements is newer.
      responses:
        "200":
          description: The certificate of the current outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignedCertificate"}}}
        "202":
          description: The question is still collecting answers.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignedCertificate"}}}
        default: {$ref: "#/components/responses/Problem"}
  /.well-known/jwks.json:
    get:
      operationId: getSigningKeys
      summary: Read the public keys that verify certificates
      security: []
      responses:
        "200":
          description: A JWK Set. The first key signs.
          content: {application/json: {schema: {$ref: "#/components/schemas/SigningKeySet"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/answers:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: listAnswers
      summary: List every participant of a ruled question, ranked ones first
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/AnswerPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/ruling:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: getRuling
      summary: Read or wait for a ruling
      parameters:
        - $ref: "#/components/parameters/WaitMs"
        - {name: offset, in: query, schema: {type: integer, minimum: 0, maximum: 1000000000, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - name: replica
          in: query
          description: Answer at once from this node's own store, with 200 or 503. Needs no quorum, but may lag behind a deletion.
          schema: {type: string, enum: [local]}
      responses:
        "200":
          description: One page of the ruling. The same URL returns the same bytes from every node, until the room is deleted.
          content: {application/json: {schema: {$ref: "#/components/schemas/Ruling"}}}
        "202":
          description: The question is still collecting answers.
          content: {application/json: {schema: {$ref: "#/components/schemas/Ruling"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/questions/{question}/answers/{player_id}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
      - $ref: "#/components/parameters/PlayerId"
    get:
      operationId: getAnswer
      summary: Read one player's outcome and its evidence
      responses:
        "200":
          description: The outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/AnswerReport"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds:
    get:
      operationId: listFeedPartitions
      summary: List the partitions of the ruling feed
      responses:
        "200":
          description: The partitions. A growing cluster adds more.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPartitions"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{id}:
    parameters:
      - $ref: "#/components/parameters/Partition"
    get:
      operationId: readFeed
      summary: Read a partition's rulings in commit order
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/WaitMs"
        - $ref: "#/components/parameters/FeedLimit"
      responses:
        "200":
          description: The next rulings of rooms that are not deleted.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{id}/events:
    parameters:
      - $ref: "#/components/parameters/Partition"
    get:
      operationId: readFeedEvents
      summary: Read a partition's rulings, judgements and room events in commit order
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/WaitMs"
        - $ref: "#/components/parameters/FeedLimit"
      responses:
        "200":
          description: The next events, without gaps.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedEventPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/shards/{shard}/checkpoints:
    parameters:
      - {name: shard, in: path, required: true, schema: {type: integer}}
    post:
      operationId: createBackupCheckpoint
      summary: Capture a shard's committed state, for `fairbuzz backup`
      description: A read-only key suffices. The checkpoint ends with its last page, or after 30 to 60 s without a read.
      responses:
        "201":
          description: The checkpoint.
          content: {application/json: {schema: {type: object, required: [checkpoint_id], properties: {checkpoint_id: {type: integer, format: int64}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/shards/{shard}/backup:
    parameters:
      - {name: shard, in: path, required: true, schema: {type: integer}}
    get:
      operationId: exportBackupPage
      summary: Export a page of a checkpoint, for `fairbuzz backup`
      parameters:
        - {name: checkpoint_id, in: query, description: A request without it gets 400., schema: {type: integer, format: int64}}
        - {name: after, in: query, description: "The previous page's last key, in hex.", schema: {type: string}}
      responses:
        "200":
          description: The page. One without values is the last.
          content: {application/octet-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: importBackupPage
      summary: Import an exported page into a restored shard, for `fairbuzz restore`
      description: A shard takes the pages of one backup in order, and none after the last. A repeated page has no effect.
      parameters:
        - {name: backup_id, in: query, required: true, schema: {type: string, pattern: "^[0-9a-f]{1,64}$"}}
        - {name: index, in: query, description: The number of pages imported before., schema: {type: integer, minimum: 0, default: 0}}
        - {name: last, in: query, description: 1 finishes the shard's restore., schema: {type: integer, minimum: 0, maximum: 1, default: 0}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string}}}
      responses:
        "200":
          description: The page is durable.
          content: {application/json: {schema: {type: object, properties: {page_count: {type: integer}, finished: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getClusterStatus
      summary: Read the state of all nodes and shards
      description: Probes up to 32 nodes whose heartbeat is late, so with a frozen node it takes up to 5 s.
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/fencing-token:
    get:
      operationId: getClusterFencingToken
      summary: Get a fencing_token for starting or cancelling a drain
      responses:
        "200": {$ref: "#/components/responses/FencingToken"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{node_id}/drain:
    parameters:
      - {name: node_id, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/FencingToken"
    put:
      operationId: startDrain
      summary: Move all replicas and players off a node
      responses:
        "204": {description: The drain has started.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelDrain
      summary: Return a node to service
      responses:
        "204": {description: The node takes replicas and players again.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/qr-codes:
    post:
      operationId: createQrCode
      summary: Encode a join link as a QR code
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/QrCodeRequest"}}}
      responses:
        "200":
          description: The modules of the code; 1 is dark.
          content: {application/json: {schema: {$ref: "#/components/schemas/QrCode"}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's metrics
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the process responds
      security: []
      responses:
        "200":
          description: The node is running.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node has recovered and warmed up
      description: A proxy may add the query reject_isolated=1, which also fails the probe while the node is cut off from every leader.
      security: []
      responses:
        "200":
          description: The node is ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/play:
    get:
      operationId: probePlayerEndpoint
      summary: Succeeds while the node accepts joins. With a WebSocket handshake, the path serves the player protocol
      description: A proxy may add the query reject_isolated=1, which also fails the probe while the node is cut off from every leader.
      security: []
      responses:
        "200":
          description: The node accepts joins.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    apiKey:
      type: http
      scheme: bearer
      description: >-
        A key of api_keys or read_only_api_keys. A read-only key gets neither correct_choices nor any answer's choice of an open
        question, and sees a question as open while its ruling is withheld.
  parameters:
    RoomId: {name: room_id, in: path, required: true, schema: {type: string}}
    Question: {name: question, in: path, required: true, schema: {type: integer, format: int32, minimum: 1}}
    PlayerId: {name: player_id, in: path, required: true, schema: {$ref: "#/components/schemas/PlayerId"}}
    Partition: {name: id, in: path, required: true, schema: {type: string}}
    After: {name: after, in: query, description: The next or cursor field of the previous page., schema: {type: string}}
    ListLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    FeedLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
    FencingToken:
      name: fencing_token
      in: query
      description: >-
        The write gets 409 stale_fencing_token if another write to its target, or a failover, followed this token. Openings,
        closings, judgements and /v1/media accept it too. All these writes also accept the query parameter idempotency_key, of 1 to 128
        bytes: equal requests with equal keys take effect once, and a refusal is final for all of them.
      schema: {type: string}
    WaitMs:
      name: wait_ms
      in: query
      description: How long to wait for a ruling.
      schema: {type: integer, minimum: 0, maximum: 30000, default: 0}
  responses:
    FencingToken:
      description: The token.
      content: {application/json: {schema: {$ref: "#/components/schemas/FencingToken"}}}
    Problem:
      description: An RFC 9457 problem document. 429 and 503 carry Retry-After and are safe to retry.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    PlayerId:
      description: 1 to 64 bytes of UTF-8 without control characters, compared exactly. Neither the ID nor any part of it between slashes may be "." or "..".
      type: string
      minLength: 1
      maxLength: 64
    Digest: {type: string, pattern: "^[0-9a-f]{64}$"}
    Endpoints: {description: "WebSocket URLs, best first.", type: array, items: {type: string}}
    Flags: {type: array, items: {type: string, enum: [unexplained_delay, unverified_round_trip]}}
    CloseReason: {type: string, description: "all_responded, deadline, players_away, time_limit, voided, closed_by_host or unconfirmed. A later release may add values."}
    MissingCount: {type: integer, description: The players whom the ruling stopped awaiting. Absent unless every node ran 0.5.0 or later then.}
    AwaitedPlayerList:
      type: object
      required: [room_id, question, awaited_count, players]
      properties:
        room_id: {type: string}
        question: {type: integer}
        awaited_count: {type: integer}
        remaining_ms: {type: integer, format: int64, description: "The time until the last wait ends, if nothing changes. Absent if it is unknown."}
        players: {type: array, items: {$ref: "#/components/schemas/AwaitedPlayer"}, description: "Up to 100, the longest remaining time first."}
    AwaitedPlayer:
      type: object
      required: [player_id]
      properties:
        player_id: {$ref: "#/components/schemas/PlayerId"}
        remaining_ms: {type: integer, format: int64}
    RoomSettings:
      description: min_allowance_ms must not exceed max_link_delay_ms.
      type: object
      properties:
        min_allowance_ms: {type: integer, minimum: 0, maximum: 30000, default: 1000,
          description: "The least link delay for which the room waits for a silent player."}
        max_link_delay_ms: {type: integer, minimum: 0, maximum: 30000, default: 3000,
          description: "The longest link delay that the room waits for or accepts."}
        name: {type: string, minLength: 1, maxLength: 128}
        retention_s: {type: integer, minimum: 10, maximum: 315360000,
          description: "Closes the room after this long with a primary but no seat or change, and deletes it this long after it was closed. Default: storage.retention_s."}
        idempotency_key: {type: string, minLength: 1, maxLength: 128,
          description: "Requests with equal keys create one room, and must have equal bodies."}
        expected_players: {type: integer, minimum: 1, maximum: 1000000,
          description: "An estimate of the room's size, which helps to balance the nodes. It limits nothing."}
    FencingToken:
      type: object
      properties:
        fencing_token: {type: string}
    FencingGroupRequest:
      type: object
      required: [room_ids]
      properties:
        room_ids: {type: array, maxItems: 1000, items: {type: string}}
    FencingGroups:
      type: object
      required: [groups]
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/FencingGroup"}}
    FencingGroup:
      type: object
      required: [room_ids]
      properties:
        room_ids: {type: array, items: {type: string}}
        fencing_token: {type: string, description: "Can be absent for unknown rooms."}
        unavailable: {type: boolean, description: "If true, the group has no token. Repeat the request with its rooms alone."}
    CreatedRoom:
      type: object
      required: [room_id]
      properties:
        room_id: {type: string}
    Room:
      type: object
      required: [room_id, primary, replicas, player_count, last_question, question_open, min_allowance_ms, max_link_delay_ms, endpoints]
      properties:
        room_id: {type: string}
        primary: {type: string}
        replicas: {type: array, items: {type: string}}
        player_count: {type: integer}
        last_question: {type: integer, description: 0 before the first question.}
        question_open: {type: boolean}
        min_allowance_ms: {type: integer}
        max_link_delay_ms: {type: integer}
        name: {type: string}
        retention_s: {type: integer}
        closed: {type: boolean}
        endpoints: {$ref: "#/components/schemas/Endpoints"}
    TokenRequest:
      type: object
      required: [player_ids]
      properties:
        player_ids: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/PlayerId"}}
        lifetime_s: {type: integer, minimum: 1, maximum: 2592000, default: 86400}
        role: {type: string, enum: [player, spectator]}
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/PlayerGrant"}}
    PlayerGrant:
      type: object
      required: [player_id, token, endpoints]
      properties:
        player_id: {$ref: "#/components/schemas/PlayerId"}
        token: {type: string}
        endpoints: {$ref: "#/components/schemas/Endpoints"}
    Question:
      type: object
      required: [prompt]
      properties:
        prompt: {description: "Any JSON value of at most 16,384 bytes and 32 levels, passed to players untouched."}
        answer_window_ms: {type: integer, minimum: 100, maximum: 120000, default: 10000,
          description: "The longest reaction, on each player's own clock."}
        min_reaction_ms: {type: integer, minimum: 0, maximum: 120000, default: 100,
          description: "A shorter reaction is a false start. At most answer_window_ms."}
        correct_choices: {type: array, maxItems: 1000, items: {type: string, maxLength: 128},
          description: "Only these can win. Players never receive the list."}
        close_after: {$ref: "#/components/schemas/CloseAfter"}
        excluded_players: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/PlayerId"},
          description: "They get the prompt with eligible false, and the ruling."}
        allowed_players: {type: [array, "null"], maxItems: 10000, items: {$ref: "#/components/schemas/PlayerId"},
          description: "Every other player counts as excluded, so an empty list allows nobody."}
    CloseAfter:
      description: >-
        Buzzer mode. The cutoff falls to the answer_count-th fastest accepted, correct reaction plus trailing_ms.
        An answer that follows its player's disqualification does not count.
      type: object
      required: [answer_count, trailing_ms]
      properties:
        answer_count: {type: integer, format: int32, minimum: 1}
        trailing_ms: {type: integer, minimum: 0, maximum: 120000}
    OpenedQuestion:
      type: object
      required: [room_id, question]
      properties:
        room_id: {type: string}
        question: {type: integer}
        allowed_players: {type: [array, "null"], maxItems: 10000, items: {$ref: "#/components/schemas/PlayerId"},
          description: "Only in the request of a bulk opening. Replaces the body's allowed_players in this room."}
    Ruling:
      description: >-
        A 202 has only status. A 200 has every other field but missing_count, except that a ruling of release 0.1.0 lacks winner_verified
        and close_reason. Both share this schema because generated clients parse all successes as one type.
      type: object
      properties:
        status: {type: string, enum: [collecting]}
        winner_verified: {type: boolean}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
        room_id: {type: string}
        question: {type: integer}
        cutoff_us: {type: integer, format: int64}
        winner: {type: [string, "null"]}
        missing_count: {$ref: "#/components/schemas/MissingCount"}
        ranked_count: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        ranking: {type: array, items: {$ref: "#/components/schemas/RankingEntry"}}
    RankingEntry:
      type: object
      required: [rank, player_id, reaction_us, choice, correct, flags]
      properties:
        rank: {type: integer, minimum: 1}
        player_id: {$ref: "#/components/schemas/PlayerId"}
        reaction_us: {type: integer, format: int64}
        choice: {type: [string, "null"]}
        correct: {type: [boolean, "null"]}
        flags: {$ref: "#/components/schemas/Flags"}
    AnswerReport:
      type: object
      required: [status, evidence]
      properties:
        status: {type: string, enum: [pending, ranked, unranked, refused, no_answer]}
        reason: {type: string}
        rank: {type: integer}
        reaction_us: {type: integer, format: int64}
        evidence: {$ref: "#/components/schemas/Evidence"}
    Evidence:
      description: Has the fields of ObservedAnswer if the player's answer bound.
      allOf:
        - $ref: "#/components/schemas/ObservedAnswer"
        - type: object
          required: [eligible, passed]
          properties:
            eligible: {type: boolean}
            passed: {type: boolean}
            erased: {type: boolean, description: "True if the player was erased, and the measurements with them. Otherwise absent."}
            late_answer: {$ref: "#/components/schemas/ObservedAnswer"}
            close: {$ref: "#/components/schemas/CloseEvidence"}
    ObservedAnswer:
      description: A duration is null if no process could measure it.
      type: object
      properties:
        reaction_us: {type: integer, format: int64}
        choice: {type: [string, "null"]}
        refusal: {type: [string, "null"]}
        round_trip_us: {type: [integer, "null"], format: int64}
        min_round_trip_us: {type: [integer, "null"], format: int64}
        arrival_us: {type: [integer, "null"], format: int64}
        hold_us: {type: [integer, "null"], format: int64}
        usual_round_trip_us: {type: integer, format: int64}
        predicted_delay_ms: {type: integer}
        unexplained_delay_ms: {type: integer}
        may_follow_reveal: {type: boolean, description: "Another room of the bulk opening may have revealed the correct choices first."}
        prompt_delay_ms: {type: integer, description: "The longest possible time from the room's first prompt to the start of round_trip_us."}
        allowance_ms: {type: integer}
        pause_ms: {type: integer}
        reconnected: {type: boolean}
        failover: {type: boolean}
        flags: {$ref: "#/components/schemas/Flags"}
    CloseEvidence:
      type: object
      required: [reason, duration_us, deadline_us, silent_count, failover]
      properties:
        reason: {$ref: "#/components/schemas/CloseReason"}
        duration_us: {type: [integer, "null"], format: int64}
        deadline_us: {type: [integer, "null"], format: int64}
        silent_count: {type: integer}
        missing_count: {$ref: "#/components/schemas/MissingCount"}
        collection_limit_us: {type: integer, format: int64, description: "In buzzer mode, the longest reaction that was awaited."}
        failover: {type: boolean}
    RoomSummary:
      type: object
      required: [room_id, name, closed, player_count, last_question, question_open]
      properties:
        room_id: {type: string}
        name: {type: [string, "null"]}
        created_at: {type: string, description: "An RFC 3339 time, from one node's clock. Absent unless every node ran 0.3.0 or later then."}
        closed: {type: boolean}
        player_count: {type: integer}
        last_question: {type: integer}
        question_open: {type: boolean}
    PlayerState:
      type: object
      required: [player_id, presence]
      properties:
        player_id: {$ref: "#/components/schemas/PlayerId"}
        presence: {type: string, description: "invited, present, away, left or banned."}
        ban_reason: {type: string}
    RoomPage:
      type: object
      required: [rooms, next]
      properties:
        rooms: {type: array, items: {$ref: "#/components/schemas/RoomSummary"}}
        next: {type: [string, "null"]}
    PlayerPage:
      type: object
      required: [players, next]
      properties:
        players: {type: array, items: {$ref: "#/components/schemas/PlayerState"}}
        next: {type: [string, "null"]}
    QuestionPage:
      type: object
      required: [questions, next]
      properties:
        questions: {type: array, items: {$ref: "#/components/schemas/QuestionState"}}
        next: {type: [string, "null"]}
    AnswerPage:
      type: object
      required: [answers, next]
      properties:
        answers: {type: array, items: {$ref: "#/components/schemas/PlayerAnswer"}}
        next: {type: [string, "null"]}
    ReasonRequest:
      type: object
      required: [reason]
      properties:
        reason: {type: string, minLength: 1, maxLength: 500}
    MediaUrls:
      description: Absolute URLs in ASCII, without user information, in download order. No node fetches them.
      type: array
      maxItems: 16
      items: {type: string, maxLength: 1000, pattern: "^https?://"}
    MediaRequest:
      type: object
      required: [urls]
      properties:
        urls: {$ref: "#/components/schemas/MediaUrls"}
    RoomMedia:
      type: object
      required: [revision, urls, loaded_count, pending_count]
      properties:
        revision: {type: integer, description: Counts the changes of urls.}
        loaded_count: {type: integer, description: Players whose clients report that they hold every file.}
        pending_count: {type: integer, description: "The other players, except those who are away. A client of 0.2.0 never reports."}
        urls: {$ref: "#/components/schemas/MediaUrls"}
    BulkMediaRequest:
      type: object
      required: [room_ids, urls]
      properties:
        room_ids: {type: array, maxItems: 1000, items: {type: string}}
        urls: {$ref: "#/components/schemas/MediaUrls"}
    BulkMediaResponse:
      type: object
      required: [failures]
      properties:
        failures: {type: array, items: {$ref: "#/components/schemas/MediaFailure"}}
    MediaFailure:
      description: A room that is unknown, closed, deleted or restored, with the fields of its problem document.
      type: object
      required: [room_id, status, code, detail]
      properties:
        room_id: {type: string}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
    BulkOpenRequest:
      type: object
      required: [rooms, body]
      properties:
        rooms: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/OpenedQuestion"}}
        body: {$ref: "#/components/schemas/Question"}
        publish:
          description: >-
            When players, spectators and read-only keys get each ruling. The default is after_window with correct_choices,
            and otherwise immediately.
          type: string
          enum: [after_window, immediately]
        other_rooms:
          description: >-
            Some of the rooms in which another batch or an earlier attempt opens this question. This request does not open them.
            An answer that may follow one of their rulings is no verified win.
          type: array
          maxItems: 1000
          items: {$ref: "#/components/schemas/QuestionId"}
    QuestionId:
      type: object
      required: [room_id, question]
      properties:
        room_id: {type: string}
        question: {type: integer, minimum: 1}
    BulkOpenResponse:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/BulkOpenResult"}}
    BulkOpenResult:
      description: The HTTP status of one opening, with the Problem fields of a failure.
      type: object
      required: [room_id, question, status]
      properties:
        room_id: {type: string}
        question: {type: integer}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
    QuestionState:
      description: Has the counts and the age while it takes answers, and the outcome once it is not open.
      type: object
      required: [room_id, question, open]
      properties:
        room_id: {type: string}
        question: {type: integer}
        open: {type: boolean}
        body: {$ref: "#/components/schemas/Question"}
        answer_count: {type: integer}
        undecided_count: {type: integer}
        age_ms: {type: integer, format: int64}
        outcome: {$ref: "#/components/schemas/Outcome"}
    PlayerAnswer:
      type: object
      required: [player_id, status, evidence]
      properties:
        player_id: {$ref: "#/components/schemas/PlayerId"}
        status: {type: string}
        reason: {type: string}
        rank: {type: integer}
        reaction_us: {type: integer, format: int64}
        correct: {type: boolean}
        evidence: {$ref: "#/components/schemas/Evidence"}
    Judgement:
      description: Holds the outcome after it. digest and winner are null while the question is open.
      type: object
      required: [room_id, question, sequence, kind, player_id, reason, digest, voided, winner, winner_flags, winner_verified]
      properties:
        room_id: {type: string}
        question: {type: integer}
        sequence: {type: integer}
        kind: {type: string, description: "void or disqualification."}
        player_id: {type: [string, "null"]}
        reason: {type: string}
        digest: {type: [string, "null"]}
        voided: {type: boolean}
        winner: {type: [string, "null"]}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
    SignedCertificate:
      type: object
      properties:
        certificate: {type: string, description: "A compact JWS; present with status 200."}
        status: {type: string, description: "`collecting`; present with status 202."}
    SigningKeySet:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/PublicSigningKey"}}
    PublicSigningKey:
      type: object
      description: An Ed25519 public key (RFC 8037).
      required: [kty, crv, x, kid, alg, use]
      properties:
        kty: {type: string}
        crv: {type: string}
        x: {type: string}
        kid: {type: string}
        alg: {type: string}
        use: {type: string}
    Outcome:
      type: object
      required: [room_id, question, digest, close_reason, ranked_count, voided, winner, winner_flags, winner_verified, judgements]
      properties:
        room_id: {type: string}
        question: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
        missing_count: {$ref: "#/components/schemas/MissingCount"}
        ranked_count: {type: integer}
        voided: {type: boolean}
        winner: {type: [string, "null"]}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        winner_entry: {anyOf: [{$ref: "#/components/schemas/RankingEntry"}, {type: "null"}]}
        late_winners: {type: array, items: {$ref: "#/components/schemas/LateAnswer"}, description: Absent if empty.}
        judgements: {type: array, items: {$ref: "#/components/schemas/Judgement"}}
        judgements_may_be_missing: {$ref: "#/components/schemas/JudgementsMayBeMissing"}
    LateAnswer:
      description: An answer that arrived after the ruling, and would have won. reaction_us is the player's own claim.
      type: object
      required: [player_id, reaction_us]
      properties:
        player_id: {type: string, description: Empty if the player was erased.}
        reaction_us: {type: integer, format: int64}
    JudgementsMayBeMissing:
      description: True if the room was open in a restored backup or at a recovery, so later judgements may be lost. Otherwise absent.
      type: boolean
    FeedEventPage:
      type: object
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/FeedEvent"}}
        cursor: {type: string}
    FeedEvent:
      type: object
      required: [position, type, room_id]
      properties:
        position: {type: integer, format: int64}
        type: {type: string, description: "ruling, judgement, late_winner, room_closed, room_deleted or erased. Ignore any other."}
        room_id: {type: string}
        question: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
        voided: {type: boolean}
        winner: {type: string}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        previous_winner: {type: string}
        judgements_may_be_missing: {$ref: "#/components/schemas/JudgementsMayBeMissing"}
        late_answer: {$ref: "#/components/schemas/LateAnswer"}
        judgement: {$ref: "#/components/schemas/Judgement"}
    FeedPartitions:
      type: object
      required: [partitions]
      properties:
        partitions: {type: array, items: {type: string}}
    FeedPage:
      type: object
      required: [rulings, cursor]
      properties:
        rulings: {type: array, items: {$ref: "#/components/schemas/FeedEntry"}}
        cursor: {type: string}
    FeedEntry:
      type: object
      required: [room_id, question, winner, digest]
      properties:
        room_id: {type: string}
        question: {type: integer}
        winner: {type: [string, "null"]}
        digest: {$ref: "#/components/schemas/Digest"}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
    ClusterStatus:
      type: object
      required: [cluster_id, protocol_version, questions_can_run, cached, cache_age_ms, map_version, replication_factor,
        control_leader, control_members, nodes, shards, risks]
      properties:
        cluster_id: {type: string}
        protocol_version: {type: integer, description: The node protocol version that every member reads.}
        questions_can_run: {type: boolean, description: False if a writable shard is unavailable.}
        cached: {type: boolean, description: True if no control leader confirmed the lists of nodes and replicas.}
        cache_age_ms: {type: [integer, "null"], format: int64, description: The time since the last confirmation.}
        map_version: {type: integer, format: int64}
        replication_factor: {type: integer}
        control_leader: {type: [string, "null"]}
        control_members: {type: array, items: {type: string}}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardStatus"}}
        risks: {type: array, items: {type: string}}
    NodeStatus:
      type: object
      required: [node_id, http_url, machine, zone, state, replica_count, leader_count, player_count, disk_free_bytes,
        disk_total_bytes]
      properties:
        node_id: {type: string}
        http_url: {type: string}
        machine: {type: string}
        zone: {type: string}
        state: {type: string, enum: [up, starting, down, draining, drained, unreachable, unknown],
          description: "unreachable: no reply to the probe. down: stopped, or silent for 5 heartbeats. unknown: not probed."}
        replica_count: {type: integer}
        leader_count: {type: integer}
        player_count: {type: integer}
        disk_free_bytes: {type: [integer, "null"], format: int64}
        disk_total_bytes: {type: [integer, "null"], format: int64}
        remote_player_count: {type: [integer, "null"], description: "Connections whose room has its primary on another node."}
        lag_ms: {type: [integer, "null"],
          description: "The node's mean delay from a last answer to its ruling in the latest burst, if within a minute."}
        share_percent: {type: [integer, "null"], description: "The node's share of the players: 100, or less if it is slow."}
    ShardStatus:
      type: object
      required: [shard, state, leader, read_only, player_count, replicas]
      properties:
        shard: {type: integer}
        state: {type: string, enum: [healthy, moving, degraded, unavailable, unknown],
          description: "moving: a replica is being added or removed. degraded: one is absent or recovering. unavailable: no leader or no majority."}
        leader: {type: [string, "null"]}
        read_only: {type: boolean}
        player_count: {type: integer}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}
    ReplicaStatus:
      type: object
      required: [node_id, role, lag_entries]
      properties:
        node_id: {type: string}
        role: {type: string, enum: [leader, follower, recovering, joining, down, unreachable, unknown]}
        lag_entries: {type: [integer, "null"], format: int64}
    QrCodeRequest:
      type: object
      required: [text]
      properties:
        text: {type: string, minLength: 1, maxLength: 1024}
    QrCode:
      type: object
      required: [rows]
      properties:
        rows: {type: array, items: {type: string, pattern: "^[01]+$"}}
    Status:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ok, collecting]}
    Problem:
      type: object
      required: [type, title, status, detail, code]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        resume_cursor: {type: string, description: "With not_in_backup for a feed cursor: the cursor that the reader's unread events follow."}
        code:
          description: >-
            Match on this, not on detail. The status is 400 for invalid_*, 401 for unauthorized, 403 for read_only_key,
            404 for *_not_found, 405 for method_not_allowed, 410 for room_deleted and not_in_backup, 413 for too_large,
            429 for overloaded, 500 for internal_error, 503 for unavailable, restore_incomplete, ruling_withheld and
            data_may_be_lost, and otherwise 409.
          type: string
          enum: [invalid_request, invalid_json, invalid_field, unauthorized, read_only_key, route_not_found,
            room_not_found, question_not_found, feed_not_found, node_not_found, method_not_allowed, body_differs,
            previous_question_open, question_out_of_order, room_read_only, drain_refused, not_in_backup, too_large,
            overloaded, internal_error, unavailable, player_not_found, room_closed, question_open, too_many_judgements,
            stale_fencing_token, room_deleted, checkpoint_lost, import_refused, restore_incomplete, upgrade_incomplete,
            data_may_be_lost, ruling_withheld]
