openapi: 3.1.0
info:
  title: Fairbuzz host API
  version: 0.6.0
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
      description: The token stays valid, for a new session.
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
  /v1/rooms/{room_id}/join-code:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    put:
      operationId: setJoinCode
      summary: Create the room's join code if it has none, and replace its settings
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/JoinCodeSettings"}}}
      responses:
        "200":
          description: The code.
          content: {application/json: {schema: {$ref: "#/components/schemas/JoinCode"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getJoinCode
      summary: Read the room's join code
      description: A code yields tokens, so a read-only key cannot read it.
      responses:
        "200":
          description: The code.
          content: {application/json: {schema: {$ref: "#/components/schemas/JoinCode"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteJoinCode
      summary: Withdraw the room's join code
      description: Players keep their names and tokens. The next PUT draws another code.
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      responses:
        "204": {description: The code admits nobody.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/join:
    post:
      operationId: redeemJoinCode
      summary: Exchange a join code and a name for a token
      description: >-
        A device that has joined gets its own player again, whatever the name, unless that is player_banned. Any other can get room_locked,
        room_full, invalid_name or name_taken, and without a name player_not_found. The body is at most 2 KiB. For each code, and for all unknown
        codes together, a node takes 500 requests at once and then 25 a second.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JoinRequest"}}}
      responses:
        "200":
          description: A token for 24 hours.
          content: {application/json: {schema: {$ref: "#/components/schemas/JoinGrant"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/message:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    put:
      operationId: sendMessage
      summary: Replace the message that the room's clients have, and get after each join
      parameters:
        - $ref: "#/components/parameters/FencingToken"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MessageRequest"}}}
      responses:
        "204": {description: The message is durable.}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getMessage
      summary: Read the room's latest message
      responses:
        "200":
          description: The message, which is null at revision 0.
          content: {application/json: {schema: {$ref: "#/components/schemas/RoomMessage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages:
    post:
      operationId: sendMessageToRooms
      summary: Send one message to many rooms
      description: After 429 or 503, the rooms of the reachable shards may have the message. Repeat the whole request.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkMessageRequest"}}}
      responses:
        "200":
          description: The message is durable in every room that failures does not name.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkMediaResponse"}}}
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
  /v1/rooms/{room_id}/questions/{question}/regrades/{regrade}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
      - $ref: "#/components/parameters/Regrade"
    put:
      operationId: regradeQuestion
      summary: Replace the answer key of a ruled question
      description: Gets question_open before the ruling, and regrade_conflict if the number has another key or is not the next one.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RegradeRequest"}}}
      responses:
        "200":
          description: This regrade was made before.
          content: {application/json: {schema: {$ref: "#/components/schemas/Judgement"}}}
        "201":
          description: The judgement is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Judgement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/standings:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    get:
      operationId: getStandings
      summary: List the players by their points in the room's published questions
      description: Gets standings_changed if a ruling or a judgement has followed the previous page.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/StandingsLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/StandingsPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/standings/{player_id}:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/PlayerId"
    get:
      operationId: getPlayerStanding
      summary: Get one player's points and rank in the room
      responses:
        "200":
          description: A page with one entry, which has 0 points if the player is not listed.
          content: {application/json: {schema: {$ref: "#/components/schemas/StandingsPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rooms/{room_id}/standings.csv:
    parameters:
      - $ref: "#/components/parameters/RoomId"
    get:
      operationId: getStandingsCsv
      summary: Get the room's standings as a file for spreadsheets
      responses:
        "200":
          description: UTF-8 with a byte order mark. An apostrophe precedes each player ID that a spreadsheet would convert.
          content: {text/csv: {schema: {type: string}}}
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
        of two certificates, the one with more judgements is newer. A restore or `recover` can lose judgements and a room's close.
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
          description: Answer at once from this node's own store, with 200 or 503. Needs no quorum, but may lag behind a deletion. With a read-only key, the node first asks the leader whether the ruling is withheld.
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
  /v1/rooms/{room_id}/questions/{question}/release:
    parameters:
      - $ref: "#/components/parameters/RoomId"
      - $ref: "#/components/parameters/Question"
    post:
      operationId: releaseRuling
      summary: Publish a ruling that publish=on_release withheld
      description: Gets question_open before the ruling.
      responses:
        "200":
          description: The release is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/releases:
    post:
      operationId: releaseRulings
      summary: Publish the withheld rulings of many rooms
      description: Releases nothing, and gets question_open, while one of the questions has no ruling. The release of a bulk opening waits for its answer window. After 429 or 503, repeat the whole request.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkReleaseRequest"}}}
      responses:
        "204": {description: "Every release is durable."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows:
    get:
      operationId: listShows
      summary: List the shows that are not deleted
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createShow
      summary: Create a show of existing rooms, or a huge game
      description: A show ranks its rooms together. shows.md introduces it. Fails with upgrade_incomplete until every node runs 0.6.0 or later.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ShowRequest"}}}
      responses:
        "200":
          description: A request with this idempotency_key created the show before.
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedShow"}}}
        "201":
          description: The show is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedShow"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    get:
      operationId: getShow
      summary: Read a show's state
      responses:
        "200":
          description: The show.
          content: {application/json: {schema: {$ref: "#/components/schemas/Show"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteShow
      summary: Close a show and delete its data
      description: Also deletes a huge game's players and answers. Existing rooms keep theirs.
      responses:
        "204": {description: "Every route of the show now returns 410."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/close:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    post:
      operationId: closeShow
      summary: Make every outcome of a show final
      description: Needs the last opened question's published ruling, and drops the scheduled ones. Ends a huge game's connections, and leaves existing rooms open.
      responses:
        "204": {description: "The show is closed."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/rooms:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    get:
      operationId: listShowRooms
      summary: List a show's rooms
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page, which is empty for a huge game.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowRoomPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/tokens:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    post:
      operationId: createShowTokens
      summary: Issue a huge game's player tokens and endpoints
      description: A show of existing rooms gets show_has_rooms, because its players keep their rooms' tokens.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: One entry for each player ID, in request order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/message:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    put:
      operationId: sendShowMessage
      summary: Replace the message in every room of a show
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MessageRequest"}}}
      responses:
        "204": {description: The message is durable.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/media:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    put:
      operationId: announceShowMedia
      summary: Replace the list of sealed files in every room of a show
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MediaRequest"}}}
      responses:
        "204": {description: "The announcement is durable."}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getShowMedia
      summary: Count the players who have loaded the announced files
      responses:
        "200":
          description: The sums of all rooms.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowMedia"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/bans/{player_id}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/PlayerId"
    put:
      operationId: banShowPlayer
      summary: Remove a player from a huge game and refuse later joins
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReasonRequest"}}}
      responses:
        "204": {description: "The ban is durable."}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: liftShowBan
      summary: Lift a ban in a huge game
      responses:
        "204": {description: "The player may join again."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/players/{player_id}/erase:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/PlayerId"
    post:
      operationId: eraseShowPlayer
      summary: Erase a player from a show and from each of its rooms
      responses:
        "204": {description: "No route returns the erased data any more."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    get:
      operationId: listShowQuestions
      summary: List a show's questions
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/ListLimit"
      responses:
        "200":
          description: One page, of at most 100.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowQuestionPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    put:
      operationId: openShowQuestion
      summary: Open or schedule a show's next question
      description: Questions count from 1. The service opens the question in every room exactly once, as that room's next question.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ShowQuestion"}}}
      responses:
        "200":
          description: A request with an equal JSON body came before.
          content: {application/json: {schema: {$ref: "#/components/schemas/OpenedShowQuestion"}}}
        "201":
          description: The question is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/OpenedShowQuestion"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getShowQuestion
      summary: Read a question's body and state
      responses:
        "200":
          description: The question.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowQuestionState"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelShowQuestion
      summary: Remove the last question while it is scheduled
      description: Gets question_open once it has opened.
      responses:
        "204": {description: "Its number is free again."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/ruling:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: getShowRuling
      summary: Read or wait for a show's ruling
      parameters:
        - $ref: "#/components/parameters/WaitMs"
        - {name: offset, in: query, schema: {type: integer, minimum: 0, maximum: 1000000000, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: The ruling, with the ranks from offset + 1 to offset + limit. Those of a deleted room are missing.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowRuling"}}}
        "202":
          description: The question has no ruling yet.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowRuling"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/release:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    post:
      operationId: releaseShowRuling
      summary: Publish a show's ruling that publish=on_release withheld
      description: Gets question_open before the ruling.
      responses:
        "200":
          description: The release is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowOutcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/close:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    post:
      operationId: closeShowQuestion
      summary: End the wait for players in every room
      description: The winner is then not verified. The ruling still needs every room's answers, so the call gets 503 after 25 s while a shard is unavailable.
      responses:
        "200":
          description: The ruling is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowOutcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/void:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    put:
      operationId: voidShowQuestion
      summary: Void an open or ruled question in every room
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReasonRequest"}}}
      responses:
        "200":
          description: The first judgement of this kind stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowJudgement"}}}
        "201":
          description: The judgement is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowJudgement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/disqualifications/{player_id}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
      - $ref: "#/components/parameters/PlayerId"
    put:
      operationId: disqualifyShowPlayer
      summary: Disqualify a player from a show's ruled question
      description: Gets question_open before the ruling.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReasonRequest"}}}
      responses:
        "200":
          description: The first judgement of this kind stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowJudgement"}}}
        "201":
          description: The judgement is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowJudgement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/regrades/{regrade}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
      - $ref: "#/components/parameters/Regrade"
    put:
      operationId: regradeShowQuestion
      summary: Replace the answer key of a ruled question
      description: Gets question_open before the ruling, and regrade_conflict if the number has another key or is not the next one.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RegradeRequest"}}}
      responses:
        "200":
          description: This regrade was made before.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowJudgement"}}}
        "201":
          description: The judgement is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowJudgement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/standings:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    get:
      operationId: getShowStandings
      summary: List the players by their points in the show's published questions
      description: Gets standings_changed if a ruling or a judgement has followed the previous page.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/StandingsLimit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/StandingsPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/standings/{player_id}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/PlayerId"
    get:
      operationId: getShowPlayerStanding
      summary: Get one player's points and rank in the show
      responses:
        "200":
          description: A page with one entry, which has 0 points if the player is not listed.
          content: {application/json: {schema: {$ref: "#/components/schemas/StandingsPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/standings.csv:
    parameters:
      - $ref: "#/components/parameters/ShowId"
    get:
      operationId: getShowStandingsCsv
      summary: Get the show's standings as a file for spreadsheets
      responses:
        "200":
          description: UTF-8 with a byte order mark. An apostrophe precedes each player ID that a spreadsheet would convert.
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/outcome:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: getShowOutcome
      summary: Read a show's winner after all judgements
      responses:
        "200":
          description: The current outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowOutcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/answers/{player_id}:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
      - $ref: "#/components/parameters/PlayerId"
    get:
      operationId: getShowAnswer
      summary: Read one player's rank in a show, and its evidence
      description: Gets player_not_found if the player had no part in the question.
      parameters:
        - {name: room_id, in: query, description: "Selects one of several rooms of the player. By default, the answer that counts is returned.", schema: {type: string}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShowAnswerReport"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shows/{show_id}/questions/{question}/certificate:
    parameters:
      - $ref: "#/components/parameters/ShowId"
      - $ref: "#/components/parameters/Question"
    get:
      operationId: getShowCertificate
      summary: Read the signed digest, body, judgements and winner of a show's question
      description: >-
        Like a room's, with typ fairbuzz-show-certificate. Its payload has show_id, question, digest, body, options, judgements, voided and winner,
        and show_closed: true once no judgement can follow.
      responses:
        "200":
          description: The certificate of the current outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignedCertificate"}}}
        "202":
          description: The question has no ruling yet.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignedCertificate"}}}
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
        - $ref: "#/components/parameters/Archived"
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
        - $ref: "#/components/parameters/Archived"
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
  /v1/cluster/shards/{shard}/changes:
    parameters:
      - {name: shard, in: path, required: true, schema: {type: integer}}
      - $ref: "#/components/parameters/ClusterId"
    post:
      operationId: openChangeCheckpoint
      summary: Capture a shard's changes, for `fairbuzz backup --follow`
      description: Needs the scope `operate`. The pages hold open questions and withheld rulings too.
      parameters:
        - {name: after_index, in: query, description: "An earlier `index`. Without it, the checkpoint has all values.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: replaces, in: query, description: An unread checkpoint to close., schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: The shard's position, and a checkpoint unless there is nothing to export.
          content:
            application/json:
              schema:
                type: object
                required: [checkpoint_id, complete, epoch, index, last_show_index, feed_position, archived_position, shards]
                properties:
                  checkpoint_id: {type: [integer, "null"], format: int64}
                  complete: {type: boolean, description: False if the primary no longer knows the changes after `after_index`.}
                  epoch: {type: integer, format: int64, description: Changes with each recovery that may have lost log entries.}
                  index: {type: integer, format: int64, description: The last log entry in the checkpoint.}
                  last_show_index: {type: integer, format: int64, description: Changes with each write that may depend on another shard.}
                  feed_position: {type: integer, format: int64}
                  archived_position: {type: [integer, "null"], format: int64}
                  shards: {type: array, items: {type: integer}, description: The shards that this node knows.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/shards/{shard}/archived-position:
    parameters:
      - {name: shard, in: path, required: true, schema: {type: integer}}
      - $ref: "#/components/parameters/ClusterId"
    put:
      operationId: raiseArchivedPosition
      summary: Record how far the feed is archived, for `fairbuzz backup --follow`
      description: Needs the scope `operate`. A lower position has no effect. The first one makes the shard record its changes.
      parameters:
        - {name: position, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
      responses:
        "204": {description: The position is durable.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteArchivedPosition
      summary: End a shard's continuous backup, for `fairbuzz backup --unfollow`
      description: Needs the scope `operate`.
      responses:
        "204": {description: The shard has no archived position.}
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
  /v1/keys:
    get:
      operationId: listKeys
      summary: List the API keys of the answering node, without their secrets
      responses:
        "200":
          description: Every key in the key file.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeyList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys/{key_id}/revocation:
    parameters:
      - {name: key_id, in: path, required: true, schema: {type: string}}
    put:
      operationId: revokeKey
      summary: Revoke an API key on every node, permanently
      responses:
        "200":
          description: The revocation is durable, and every node but those of unconfirmed_nodes refuses the key.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeyRevocation"}}}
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
        A key of the nodes' key file. keys.md lists the routes of each scope. A key with a namespace reaches only
        the rooms and shows of that namespace. A key without the scope host, judge or operate is read-only: it gets neither correct_choices nor any answer's choice of an open
        question. It sees a question as open while its ruling is withheld, and nothing of a scheduled one.
  parameters:
    RoomId: {name: room_id, in: path, required: true, schema: {type: string}}
    ShowId: {name: show_id, in: path, required: true, schema: {type: string}}
    Question: {name: question, in: path, required: true, schema: {type: integer, format: int32, minimum: 1}}
    PlayerId: {name: player_id, in: path, required: true, schema: {$ref: "#/components/schemas/PlayerId"}}
    Partition: {name: id, in: path, required: true, schema: {type: string}}
    After: {name: after, in: query, description: The next or cursor field of the previous page., schema: {type: string}}
    ListLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    Archived:
      {name: archived, in: query, description: Ends the feed at `archived_position`. Without a continuous backup it is then empty., schema: {type: boolean, default: false}}
    ClusterId:
      {name: cluster_id, in: query, required: true, description: Any other cluster answers 400., schema: {type: string}}
    StandingsLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
    Regrade: {name: regrade, in: path, required: true, description: Counts the question's regrades., schema: {type: integer, format: int32, minimum: 1, maximum: 50}}
    FeedLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
    FencingToken:
      name: fencing_token
      in: query
      description: >-
        The write gets 409 stale_fencing_token if another write to its target, or a failover, followed this token. Openings,
        closings, judgements, /v1/media and /v1/messages accept it too. All these writes also accept the query parameter idempotency_key, of 1 to 128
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
      description: An RFC 9457 problem document. 429 and 503 carry Retry-After and are safe to retry, but data_may_be_lost is permanent.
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
    Disturbances:
      description: >-
        What may have delayed an answer: primary_changed, stream_lost, shard_disturbed, node_disturbed, link_unconfirmed or standby_used.
        Absent if it would be empty. A later release may add values.
      type: array
      items: {type: string}
    CloseReason: {type: string, description: "all_responded, deadline, players_away, time_limit, voided, closed_by_host or unconfirmed. A later release may add values."}
    MaxPossibleGain: {type: integer, format: int64, description: "The most by which the winner can have understated their reaction time. Absent if there is no bound, or no margin_ms."}
    Margin: {type: integer, format: int64, description: "From the winner to the next correct answer, or to the longest awaited reaction. Absent without a winner, and in a ruling before release 0.6.0."}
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
          description: "The longest link delay that the room waits for or accepts on an undisturbed connection. A reconnect or a disturbance lifts both limits."}
        name: {type: string, minLength: 1, maxLength: 128}
        retention_s: {type: integer, minimum: 10, maximum: 315360000,
          description: "Closes the room after this long with a primary but no seat or change, and deletes it this long after it was closed. Default: storage.retention_s."}
        idempotency_key: {type: string, minLength: 1, maxLength: 128,
          description: "Requests with equal keys create one room, and must have equal bodies. Defaults to the query parameter of this name."}
        expected_players: {type: integer, minimum: 1, maximum: 1000000,
          description: "An estimate of the room's size, which helps to balance the nodes. It limits nothing."}
        primary_zone: {type: string, minLength: 1, maxLength: 128,
          description: "The node.zone that should hold the room's primary. Ignored if that zone leads no shard, as after its loss."}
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
        grading: {type: string, enum: [exact, text, nearest, host],
          description: "The default is exact. text needs correct_choices, nearest one number in them, and host none. See docs/quiz.md."}
        points: {$ref: "#/components/schemas/Points"}
        reveal: {type: boolean, default: false, description: "Adds the correct choices and the count of each choice to the players' ruling frames."}
        close_after: {$ref: "#/components/schemas/CloseAfter"}
        excluded_players: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/PlayerId"},
          description: "They get the prompt with eligible false, and the ruling."}
        allowed_players: {type: [array, "null"], maxItems: 10000, items: {$ref: "#/components/schemas/PlayerId"},
          description: "Every other player counts as excluded, so an empty list allows nobody."}
        publish: {type: string, enum: [immediately, on_release],
          description: "With on_release, players, spectators, read-only keys and the feed get the ruling at its release. A bulk opening has this field beside its body."}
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
        A 202 has only status. A 200 has every other field but missing_count and the show's, except that a ruling of release 0.1.0 lacks winner_verified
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
        show_id: {type: string, description: "Only for a room's part in a show's question, like show_question. The show's rule then breaks ties."}
        show_question: {type: integer}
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
        prompt_delay_ms: {type: integer, description: "The longest possible time from the first prompt of the room, show or bulk opening to the start of round_trip_us."}
        allowance_ms: {type: integer}
        pause_ms: {type: integer}
        reconnected: {type: boolean}
        failover: {type: boolean, description: "Whether disturbances has primary_changed or stream_lost, or any disturbance was seen before every node ran 0.6.0."}
        disturbances: {$ref: "#/components/schemas/Disturbances"}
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
        failover: {type: boolean, description: "Whether disturbances has primary_changed or stream_lost, or any disturbance was seen before every node ran 0.6.0."}
        disturbances: {$ref: "#/components/schemas/Disturbances"}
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
        disconnected: {type: boolean, description: "True if a present player's client has closed, so that the room only awaits a reload. Otherwise absent."}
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
    Points:
      description: Makes the question count in the standings. A correct answer gets correct and a share of speed, and the winner also win.
      type: object
      properties:
        win: {type: integer, minimum: 0, maximum: 1000000, default: 0}
        correct: {type: integer, minimum: 0, maximum: 1000000, default: 0}
        speed: {type: integer, minimum: 0, maximum: 1000000, default: 0}
    AnswerKey:
      description: The lists of players override the choices, and cannot be combined with nearest.
      type: object
      properties:
        grading: {type: string, enum: [exact, text, nearest], description: "The default is the question's, or text in place of host."}
        correct_choices: {type: array, maxItems: 1000, items: {type: string, maxLength: 128}}
        correct_players: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/PlayerId"}}
        incorrect_players: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/PlayerId"}}
    RegradeRequest:
      allOf:
        - $ref: "#/components/schemas/ReasonRequest"
        - $ref: "#/components/schemas/AnswerKey"
    StandingsPage:
      description: question and judgement_count identify the version of the standings.
      type: object
      required: [question, judgement_count, player_count, standings, next]
      properties:
        question: {type: integer, description: "The last published question with points, or 0."}
        judgement_count: {type: integer, description: The judgements of the published questions with points.}
        player_count: {type: integer}
        standings: {type: array, items: {$ref: "#/components/schemas/Standing"}}
        next: {type: [string, "null"]}
    Standing:
      type: object
      required: [rank, player_id, points, win_count, correct_count]
      properties:
        rank: {type: integer, description: 1 plus the number of players with more points.}
        player_id: {type: string}
        points: {type: integer, format: int64}
        win_count: {type: integer}
        correct_count: {type: integer}
    MediaUrls:
      description: Absolute URLs in ASCII, without user information, in download order. No node fetches them.
      type: array
      maxItems: 16
      items: {type: string, maxLength: 1000, pattern: "^https?://"}
    JoinCodeSettings:
      type: object
      properties:
        locked: {type: boolean, default: false, description: Admits only the devices that have joined.}
        max_players: {type: integer, minimum: 1, maximum: 10000, default: 200, description: Limits joined_count.}
        name_suffix: {type: string, maxLength: 32, description: Follows the chosen name in each new player ID.}
    JoinCode:
      type: object
      required: [code, locked, max_players, name_suffix, joined_count]
      properties:
        code: {type: string}
        locked: {type: boolean}
        max_players: {type: integer}
        name_suffix: {type: string}
        joined_count: {type: integer, description: "The players who have joined with any code of the room, and are banned or not erased."}
    JoinRequest:
      type: object
      required: [code, device_key]
      properties:
        code: {type: string, description: "Case, spaces and hyphens are ignored. O counts as 0, and I and L as 1."}
        device_key: {type: string, pattern: "^[!-~]{16,128}$", description: A random secret that the device keeps.}
        name: {type: string, description: "Becomes the player ID: in NFC, with single spaces, and without needless invisible characters."}
    JoinGrant:
      type: object
      required: [room_id, player_id, token, endpoints]
      properties:
        room_id: {type: string}
        room_name: {type: [string, "null"]}
        player_id: {$ref: "#/components/schemas/PlayerId"}
        token: {type: string}
        endpoints: {$ref: "#/components/schemas/Endpoints"}
    MessageRequest:
      type: object
      required: [message]
      properties:
        message: {description: "Any JSON value of at most 4 KiB and 32 levels. null clears the message. The current value has no effect."}
    BulkMessageRequest:
      type: object
      required: [room_ids, message]
      properties:
        room_ids: {type: array, maxItems: 10000, items: {type: string}}
        message: {description: As in MessageRequest.}
    RoomMessage:
      type: object
      required: [revision]
      properties:
        revision: {type: integer, description: Counts the changes of message.}
        message: {description: Any JSON value.}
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
          enum: [after_window, immediately, on_release]
        other_rooms:
          description: >-
            Some rooms of each batch, including this one, or of an earlier attempt that opened this question. This request opens only `rooms`.
            An answer that may follow one of their rulings is no verified win, and prompt_delay_ms counts from their first prompt.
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
        kind: {type: string, description: "void, disqualification or regrade."}
        answer_key: {$ref: "#/components/schemas/AnswerKey"}
        player_id: {type: [string, "null"]}
        reason: {type: string}
        digest: {type: [string, "null"]}
        voided: {type: boolean}
        winner: {type: [string, "null"]}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        actor: {$ref: "#/components/schemas/Actor"}
        time: {$ref: "#/components/schemas/EventTime"}
    KeyList:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/KeySummary"}}
    KeySummary:
      type: object
      required: [key_id, scopes, namespace, revoked]
      properties:
        key_id: {type: string}
        scopes: {type: array, items: {type: string}, description: "Of metrics, read, host, judge and operate."}
        namespace: {type: [string, "null"]}
        revoked: {type: boolean}
    KeyRevocation:
      type: object
      required: [key_id, unconfirmed_nodes]
      properties:
        key_id: {type: string}
        unconfirmed_nodes: {type: array, items: {type: string}, description: "These may accept the key until they reach the control group."}
    Actor:
      type: string
      description: The ID of the API key that judged, closed or deleted. Absent if the service acted by itself, and before release 0.6.0.
    EventTime:
      type: string
      format: date-time
      description: By the clock of the room's primary, so it can fall after a failover. Absent before release 0.6.0.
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
        max_possible_gain_ms: {$ref: "#/components/schemas/MaxPossibleGain"}
        margin_ms: {$ref: "#/components/schemas/Margin"}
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
    BulkReleaseRequest:
      type: object
      required: [rooms]
      properties:
        rooms: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/QuestionId"}}
    ShowRequest:
      description: Has either room_ids or expected_players.
      type: object
      properties:
        room_ids: {type: array, maxItems: 10000, items: {type: string}, description: "Distinct, existing rooms. A room can be in several shows."}
        expected_players: {type: integer, minimum: 1, maximum: 10000000,
          description: "Creates a huge game, with one hidden partition for each 10,000 players or fewer. The partitions are fixed, so estimate high."}
        min_allowance_ms: {type: integer, minimum: 0, maximum: 30000, description: "Only for a huge game. As for a room."}
        max_link_delay_ms: {type: integer, minimum: 0, maximum: 30000, description: "Only for a huge game. As for a room."}
        name: {type: string, minLength: 1, maxLength: 128}
        retention_s: {type: integer, minimum: 10, maximum: 315360000, description: As for a room.}
        idempotency_key: {type: string, minLength: 1, maxLength: 128,
          description: "Requests with equal keys create one show, and must have equal bodies. Defaults to the query parameter of this name."}
    CreatedShow:
      type: object
      required: [show_id]
      properties:
        show_id: {type: string}
    Show:
      type: object
      required: [show_id, room_count, last_question, question_open, closed]
      properties:
        show_id: {type: string}
        name: {type: string}
        expected_players: {type: integer, description: "Only for a huge game."}
        room_count: {type: integer}
        player_count: {type: integer, description: "The seats of all rooms. Absent in a list, and while a room's shard is unavailable."}
        last_question: {type: integer, description: "0 before the first question. A scheduled question counts."}
        question_open: {type: boolean}
        closed: {type: boolean}
        primary: {type: string, description: "The node that coordinates the show. Absent in a list, like replicas."}
        replicas: {type: array, items: {type: string}}
    ShowPage:
      type: object
      required: [shows, next]
      properties:
        shows: {type: array, items: {$ref: "#/components/schemas/Show"}}
        next: {type: [string, "null"]}
    ShowRoomPage:
      type: object
      required: [room_ids, next]
      properties:
        room_ids: {type: array, items: {type: string}}
        next: {type: [string, "null"]}
    ShowMedia:
      type: object
      required: [loaded_count, pending_count]
      properties:
        loaded_count: {type: integer}
        pending_count: {type: integer}
    ShowQuestionOptions:
      type: object
      properties:
        publish: {type: string, enum: [immediately, on_release],
          description: "With on_release, players, spectators, read-only keys and the feed get the ruling at its release."}
        open_at: {type: string, format: date-time,
          description: "The question opens at this time on one node's clock, but not before the previous question is published. A past time opens it now."}
        survivors_of: {type: integer, minimum: 1,
          description: "Admits only the players whose answer to this earlier question counted and was not wrong. Excludes allowed_players."}
        extra_players: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/PlayerId"},
          description: "Admitted besides the survivors. Requires survivors_of."}
    ShowQuestion:
      allOf:
        - $ref: "#/components/schemas/Question"
        - $ref: "#/components/schemas/ShowQuestionOptions"
    OpenedShowQuestion:
      type: object
      required: [show_id, question]
      properties:
        show_id: {type: string}
        question: {type: integer}
    ShowQuestionState:
      description: A read-only key gets neither the body nor the options of a scheduled question.
      type: object
      required: [show_id, question, state, options]
      properties:
        show_id: {type: string}
        question: {type: integer}
        state: {type: string, enum: [scheduled, open, withheld, published]}
        body: {$ref: "#/components/schemas/Question"}
        options: {$ref: "#/components/schemas/ShowQuestionOptions"}
    ShowQuestionPage:
      type: object
      required: [questions, next]
      properties:
        questions: {type: array, items: {$ref: "#/components/schemas/ShowQuestionState"}}
        next: {type: [string, "null"]}
    ShowEntry:
      allOf:
        - $ref: "#/components/schemas/RankingEntry"
        - type: object
          properties:
            room_id: {type: string, description: "Only in a show of existing rooms."}
            partition: {type: integer, description: "Only in a huge game. It groups the entries for the digest."}
    ChoiceCount:
      type: object
      required: [choice, count]
      properties:
        choice: {type: string}
        count: {type: integer}
    ShowRuling:
      description: A 202 has only status.
      type: object
      properties:
        status: {type: string, enum: [collecting]}
        show_id: {type: string}
        question: {type: integer}
        cutoff_us: {type: integer, format: int64}
        winner: {type: [string, "null"]}
        ranked_count: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        winner_verified: {type: boolean}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
        missing_count: {$ref: "#/components/schemas/MissingCount"}
        correct_count: {type: integer, description: "The ranked answers that are correct. Absent without correct_choices."}
        choice_counts: {type: array, items: {$ref: "#/components/schemas/ChoiceCount"}, description: "The up to 32 most frequent choices of ranked answers, in that order."}
        other_choice_count: {type: integer, description: "The other ranked answers."}
        winner_entry: {anyOf: [{$ref: "#/components/schemas/ShowEntry"}, {type: "null"}]}
        ranking: {type: array, items: {$ref: "#/components/schemas/ShowEntry"}}
    ShowJudgement:
      description: Holds the outcome after it.
      type: object
      required: [show_id, question, sequence, kind, player_id, reason, digest, voided, winner, winner_flags, winner_verified]
      properties:
        show_id: {type: string}
        question: {type: integer}
        sequence: {type: integer}
        kind: {type: string, description: "void, disqualification or regrade."}
        answer_key: {$ref: "#/components/schemas/AnswerKey"}
        player_id: {type: [string, "null"]}
        reason: {type: string}
        digest: {type: [string, "null"]}
        voided: {type: boolean}
        winner: {type: [string, "null"]}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        actor: {$ref: "#/components/schemas/Actor"}
        time: {$ref: "#/components/schemas/EventTime"}
    ShowOutcome:
      type: object
      required: [show_id, question, digest, close_reason, missing_count, ranked_count, voided, winner, winner_flags, winner_verified, judgements]
      properties:
        show_id: {type: string}
        question: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
        missing_count: {$ref: "#/components/schemas/MissingCount"}
        ranked_count: {type: integer}
        voided: {type: boolean}
        winner: {type: [string, "null"]}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        max_possible_gain_ms: {$ref: "#/components/schemas/MaxPossibleGain"}
        margin_ms: {$ref: "#/components/schemas/Margin"}
        winner_entry: {anyOf: [{$ref: "#/components/schemas/ShowEntry"}, {type: "null"}]}
        late_winners: {type: array, items: {$ref: "#/components/schemas/LateAnswer"}, description: "Absent if empty."}
        judgements: {type: array, items: {$ref: "#/components/schemas/ShowJudgement"}}
        judgements_may_be_missing: {$ref: "#/components/schemas/JudgementsMayBeMissing"}
    ShowAnswerReport:
      description: rank and the evidence's flags are those in the show.
      allOf:
        - $ref: "#/components/schemas/AnswerReport"
        - type: object
          properties:
            room_id: {type: string, description: "Only in a show of existing rooms, like room_rank."}
            room_rank: {type: integer}
    FeedEventPage:
      type: object
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/FeedEvent"}}
        cursor: {type: string}
        archived_position: {$ref: "#/components/schemas/ArchivedPosition"}
    ArchivedPosition:
      type: integer
      format: int64
      description: The last event position that a continuous backup holds. Absent if the partition has none.
    FeedEvent:
      type: object
      required: [position, type, room_id]
      properties:
        position: {type: integer, format: int64}
        type: {type: string, description: "ruling, judgement, late_winner, room_closed, room_deleted, erased, show_ruling, show_judgement,
          show_late_winner, show_closed or show_deleted. Ignore any other."}
        room_id: {type: string, description: "In an event of a show, the show's ID."}
        show_id: {type: string, description: "Set on a show's events, and on those of a room's part in a show's question."}
        question: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        close_reason: {$ref: "#/components/schemas/CloseReason"}
        voided: {type: boolean}
        winner: {type: string}
        winner_flags: {$ref: "#/components/schemas/Flags"}
        winner_verified: {type: boolean}
        max_possible_gain_ms: {$ref: "#/components/schemas/MaxPossibleGain"}
        margin_ms: {$ref: "#/components/schemas/Margin"}
        previous_winner: {type: string}
        judgements_may_be_missing: {$ref: "#/components/schemas/JudgementsMayBeMissing"}
        late_answer: {$ref: "#/components/schemas/LateAnswer"}
        judgement: {$ref: "#/components/schemas/Judgement"}
        actor: {$ref: "#/components/schemas/Actor"}
        time: {$ref: "#/components/schemas/EventTime"}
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
        archived_position: {$ref: "#/components/schemas/ArchivedPosition"}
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
        show_id: {type: string, description: "Marks a room's part of a show's question, whose winner is only the room's."}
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
            Match on this, not on detail. The status is 400 for invalid_*, 401 for unauthorized, 403 for player_banned, read_only_key,
            missing_scope and outside_namespace,
            404 for *_not_found, 405 for method_not_allowed, 410 for *_deleted, ranking_incomplete and not_in_backup, 413 for too_large,
            429 for overloaded, 500 for internal_error, 503 for unavailable, restore_incomplete, ruling_withheld and
            data_may_be_lost, and otherwise 409.
          type: string
          enum: [invalid_request, invalid_json, invalid_field, unauthorized, read_only_key, route_not_found,
            missing_scope, outside_namespace, key_not_found,
            room_not_found, question_not_found, feed_not_found, node_not_found, method_not_allowed, body_differs,
            previous_question_open, question_out_of_order, room_read_only, drain_refused, not_in_backup, too_large,
            overloaded, internal_error, unavailable, player_not_found, room_closed, question_open, too_many_judgements,
            regrade_conflict, standings_changed, ranking_incomplete,
            stale_fencing_token, room_deleted, checkpoint_lost, import_refused, restore_incomplete, upgrade_incomplete,
            invalid_name, player_banned, join_code_not_found, room_locked, room_full, name_taken,
            data_may_be_lost, ruling_withheld, show_question, show_has_rooms, ruling_unreleased, show_not_found, show_closed, show_deleted]
