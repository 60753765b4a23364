openapi: 3.1.0
info:
  title: cellsync device
  version: "1"
  description: |
    The local API that `cellsync device` serves. Only a sync waits for the network. After a 4xx
    nothing has changed; after a 5xx the outcome is unknown. Unknown fields are refused, and so is
    a query parameter that its route doesn't list.

    Vectors are float32, and come back bit for bit. A payload comes back as it was written, less the
    white space between its tokens and with `\u` escapes written out. Its limit applies to that form.
servers:
  - url: http://127.0.0.1:7701
security:
  - key: []

paths:
  /healthz:
    get:
      summary: Answers once the device is open and seeded
      security: []
      responses:
        "200": {$ref: "#/components/responses/Done"}
  /v1/add:
    post:
      summary: Saves all the records or none, and answers once they are durable and searchable
      requestBody:
        description: 128 MiB at most.
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [records]
              properties:
                records:
                  type: array
                  maxItems: 10000
                  items:
                    type: object
                    additionalProperties: false
                    required: [vector]
                    properties:
                      vector: {$ref: "#/components/schemas/Vector"}
                      payload: {$ref: "#/components/schemas/Payload"}
                      key:
                        type: [string, "null"]
                        description: |
                          The id is `DEVICE/KEY`, of 128 bytes at most. A key is generated unless
                          given. Adding it again changes nothing if the content is the same, and
                          is 409 if not.
            example: {records: [{vector: [0.1, 0.9], key: photo-17, payload: {kind: photo, year: 1988}}]}
      responses:
        "200":
          description: The records' ids, in order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Ids"}
        default: {$ref: "#/components/responses/Error"}
  /v1/count:
    post:
      summary: Counts exactly the records that a search would choose from
      requestBody:
        description: 1 MiB at most.
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                filter: {$ref: "#/components/schemas/Filter"}
                by:
                  type: [string, "null"]
                  description: A field or a path, with up to 100,000 values among the matches.
                region: {type: string, description: Count only this region.}
                own_captures:
                  type: boolean
                  default: false
                  description: Count only the ids under the device's own name. Not with `region`.
            example: {filter: {year: {lt: 1990}}, by: kind}
      responses:
        "200":
          description: How many records match, and how many of those have each value, largest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [count, groups, versions, complete]
                properties:
                  count: {type: integer}
                  groups:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [value, count]
                      properties: {value: {$ref: "#/components/schemas/Scalar"}, count: {type: integer}}
                  versions: {$ref: "#/components/schemas/Versions"}
                  complete: {$ref: "#/components/schemas/Complete"}
        default: {$ref: "#/components/responses/Error"}
  /v1/delete:
    post:
      summary: Deletes ids under the device's own name, and answers once that is durable
      description: An absent id is no error. One under another name is 403.
      requestBody:
        description: 128 MiB at most.
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Ids"}
            example: {ids: [tablet-1/photo-16]}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/files:
    post:
      summary: Saves a file of up to 256 KiB, which stays until the cloud has confirmed it
      requestBody:
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: It is durable. A payload can mention its name.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name]
                properties: {name: {$ref: "#/components/schemas/FileName"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/files/want:
    post:
      summary: Has files fetched into the cache once the link is free, before those of earlier calls
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [names]
              properties:
                names: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/FileName"}}
            example: {names: [6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85]}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/files/{name}:
    get:
      summary: A file's bytes, or 404 if the device has no sound copy. It never waits on the network
      parameters: [{name: name, in: path, required: true, schema: {$ref: "#/components/schemas/FileName"}}]
      responses:
        "200":
          description: The whole file.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/list:
    post:
      summary: A page of the records that match, captures included, with no vector
      description: |
        The order never changes, so paging gives a record once, whatever syncs meanwhile. At the end
        there are no records, and `next` is the same as `after`.
      requestBody:
        description: 1 MiB at most.
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                filter: {$ref: "#/components/schemas/Filter"}
                limit: {type: integer, minimum: 1, maximum: 10000, default: 100}
                after: {type: [string, "null"], description: The `next` of the page before.}
                region: {type: string, description: List only this region.}
                own_captures:
                  type: boolean
                  default: false
                  description: List only the ids under the device's own name. Not with `region`.
                pending:
                  type: boolean
                  default: false
                  description: List only the captures that the cloud has yet to confirm, or has refused.
            example: {filter: {$or: [{kind: {prefix: pho}}, {day: {gte: "2025-03-15"}}]}, pending: true}
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [records, next]
                properties:
                  records:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, region, payload]
                      properties:
                        id: {type: string}
                        region: {type: string}
                        payload: {$ref: "#/components/schemas/Payload"}
                  next: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{id}:
    get:
      summary: The record with an id
      description: Without `region`, it is 409 if two regions have different records of that id.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: Only the device's own captures have a vector. Of the rest it holds codes.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, region, payload]
                properties:
                  id: {type: string}
                  region: {type: string}
                  payload: {$ref: "#/components/schemas/Payload"}
                  vector: {$ref: "#/components/schemas/Vector"}
        default: {$ref: "#/components/responses/Error"}
  /v1/search:
    post:
      summary: The k best records, by a vector, by words or by both
      requestBody:
        description: 1 MiB at most.
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              anyOf: [{required: [vector]}, {required: [text]}, {required: [like]}]
              properties:
                vector: {$ref: "#/components/schemas/Vector"}
                k: {type: integer, minimum: 1, maximum: 1000, default: 10}
                text:
                  type: [string, "null"]
                  description: Words and codes to find in payloads' strings. `score` is then a relevance, and higher is better.
                like:
                  description: A record whose vector is the query, in place of `vector`. It is left out. An absent one is 404, and an ambiguous one 409.
                  type: object
                  additionalProperties: false
                  required: [id]
                  properties: {id: {type: string}, region: {type: [string, "null"]}}
                group_by: {type: [string, "null"], description: A field or a path. No two hits then share a value of it.}
                after:
                  type: [string, "null"]
                  description: The `next` of the page before. Only `k` may change between pages.
                filter: {$ref: "#/components/schemas/Filter"}
                region: {type: string, description: Search only this region.}
                own_captures:
                  type: boolean
                  default: false
                  description: Search only the device's own captures. Not with `region`.
            example: {vector: [0.0, 1.0], k: 3, filter: {kind: [photo, note], year: {lt: 1990}}}
      responses:
        "200":
          description: The hits, best first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [hits, next, versions, complete, took_us]
                properties:
                  hits:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, region, score, payload]
                      properties:
                        id: {type: string}
                        region: {type: string}
                        score:
                          type: number
                          description: Cosine similarity, dot product or squared distance. With `text`, a relevance.
                        payload: {$ref: "#/components/schemas/Payload"}
                  versions: {$ref: "#/components/schemas/Versions"}
                  complete: {$ref: "#/components/schemas/Complete"}
                  took_us: {type: integer}
                  next: {type: string, description: "The cursor of the next page, for up to 10,000 hits in all."}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: How the device stands
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/seed:
    post:
      summary: Installs a file from `cellsync bundle`, while searches go on
      description: |
        Downloads wait meanwhile. If the bundle's region isn't the device's, it first asks the cloud
        whether the device has moved. It stops if the connection closes, and keeps what it has done.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [bundle]
              properties:
                bundle: {type: string, description: "The file's path, on the device."}
            example: {bundle: north.bundle}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sync:
    post:
      summary: Answers once earlier writes are confirmed, and the cloud's writes are searchable
      description: |
        It retries through cuts. Out of time it answers 504 `timeout`, and out of bytes 504
        `stopped`. Either way the next sync goes on from there.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                timeout_s: {type: number, minimum: 0, maximum: 604800, default: 60}
                max_bytes: {type: integer, minimum: 0, description: "Of bodies, sent and received."}
                files:
                  type: boolean
                  default: false
                  description: Goes on until every file is confirmed, and every wanted one has been asked for.
            example: {timeout_s: 30}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    key: {type: http, scheme: bearer, description: "`CELLSYNC_LOCAL_KEY`, or the key in `DIR/local.key`."}
  responses:
    Done:
      description: Done.
      content: {application/json: {schema: {type: object}}}
    Status:
      description: How the device stands.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [versions, epochs, count, pending, complete, busy, last_error]
            properties:
              versions: {$ref: "#/components/schemas/Versions"}
              epochs: {type: object, additionalProperties: {type: integer}}
              count: {type: integer, description: "What a search covers, local captures included."}
              pending: {type: integer, description: Local writes that the cloud has yet to confirm.}
              pending_files: {type: integer, description: Files that the cloud has yet to confirm.}
              wanted_files: {type: integer, description: "Files that were asked for, and have yet to arrive."}
              complete: {$ref: "#/components/schemas/Complete"}
              busy: {type: boolean, description: Upkeep has work left. Searches are right meanwhile.}
              last_error: {type: [string, "null"]}
              device: {type: string}
              regions: {type: array, items: {type: string}, description: It writes to the first.}
              refused:
                description: Writes that the cloud will never take. Each stays until its id is deleted.
                type: array
                items: {type: object, properties: {id: {type: string}, reason: {type: string}}}
              damage: {type: array, items: {type: string}, description: Found lately in the capture log or the journal.}
              conflicts:
                description: Its writes that have met one which it didn't know of, until it writes their ids again.
                type: array
                items: {type: object, properties: {id: {type: string}, region: {type: string}, has_lost: {type: boolean}}}
              overruled_writes:
                type: integer
                description: How many of the device's writes have lost to a write that it didn't know of.
              clock_ahead_ms:
                type: integer
                description: How far the clock that orders its writes is ahead of its calendar.
              estimated_recall: {type: [number, "null"]}
              last_sync_ms:
                type: [integer, "null"]
                description: When every region was last seen to be in step, in milliseconds since 1970.
              revoked: {type: boolean, description: The cloud refused the token when it last answered.}
              wiped: {type: boolean, description: The device has erased its records on the cloud's order.}
              can_flush:
                type: boolean
                description: False if the disk is mounted so that a power loss may undo saved adds.
              sent_bytes: {type: integer, description: Since the device was opened.}
              received_bytes: {type: integer}
    Error:
      description: A failure, with its cause.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties:
              error:
                type: object
                additionalProperties: false
                required: [code, message]
                properties: {code: {type: string}, message: {type: string}}
  schemas:
    Vector: {type: array, minItems: 2, maxItems: 4096, items: {type: number, format: float}}
    Payload: {description: "Any JSON of up to 4,096 bytes, or null for none."}
    FileName: {type: string, pattern: "^[0-9a-f]{64}$", description: The BLAKE3 hash of the file's bytes.}
    Ids:
      type: object
      additionalProperties: false
      required: [ids]
      properties: {ids: {type: array, maxItems: 10000, items: {type: string}}}
    Versions:
      description: The version searched, of each region whose first download is complete.
      type: object
      additionalProperties: {type: integer}
    Complete:
      description: False during a first download or a repair, when records may be missing.
      type: boolean
    Scalar: {type: [string, number, boolean, "null"]}
    Scalars:
      oneOf:
        - {$ref: "#/components/schemas/Scalar"}
        - {type: array, items: {$ref: "#/components/schemas/Scalar"}, description: Any of these.}
    Bound: {type: [number, string]}
    Filter:
      description: |
        Payload fields, or paths such as `site.depot`, all of which must match. A field that holds a
        list matches if one of its items does. It applies before the top k. docs/filters.md has the limits.
      type: object
      properties:
        $or: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        $and: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        $not: {$ref: "#/components/schemas/Filter"}
      additionalProperties:
        oneOf:
          - {$ref: "#/components/schemas/Scalars"}
          - type: object
            description: A range of numbers, or of strings such as ISO dates.
            minProperties: 1
            additionalProperties: false
            properties:
              gt: {$ref: "#/components/schemas/Bound"}
              gte: {$ref: "#/components/schemas/Bound"}
              lt: {$ref: "#/components/schemas/Bound"}
              lte: {$ref: "#/components/schemas/Bound"}
          - type: object
            additionalProperties: false
            required: [prefix]
            properties: {prefix: {type: string}}
          - type: object
            description: Has these words, as docs/words.md reads them.
            additionalProperties: false
            required: [match]
            properties: {match: {type: string}}
          - type: object
            description: Within `km` of a place, for a field that holds `lat` and `lon`.
            additionalProperties: false
            required: [near, km]
            properties:
              near: {type: object, required: [lat, lon], properties: {lat: {type: number}, lon: {type: number}}}
              km: {type: number, minimum: 0}
