openapi: 3.1.0
info:
  title: cellsync cloud
  version: "1"
  description: |
    The admin API. Any node takes any request, and every answer covers every write that was
    confirmed before the request arrived. After a 4xx nothing has changed; after a 5xx the outcome
    is unknown. Send each write with an `Idempotency-Key`, and it is safe to send again.
    429 and 503 come with `Retry-After`. An empty body where one is expected, an unknown
    field and an unknown query parameter are refused with 400.

    Every POST, PUT and DELETE takes the query parameter `model`. It is then refused with 409, unless the collection names that embedding model.

    Devices use a binary protocol under `/sync/v1`, which is not described here.
servers:
  - url: http://127.0.0.1:7700
security:
  - key: [admin]

paths:
  /healthz:
    get:
      summary: Answers 200 while the node can read the store, and 503 while it can't, stands aside, or can't write as others do
      security: []
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/collection:
    put:
      summary: Sets the collection's settings, which the first write or enrolment fixes
      description: |
        `captures` can change at any time, and a body with nothing else changes nothing else. In any
        other body an absent `metric`, `model` or `dtype` stands for its default.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Collection"}
            example: {dim: 4, metric: cosine}
      responses:
        "200": {$ref: "#/components/responses/Collection"}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: The collection's settings
      security: [{key: [read_only]}]
      responses:
        "200": {$ref: "#/components/responses/Collection"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}:
    parameters: [{$ref: "#/components/parameters/region"}]
    put:
      summary: Creates a region, or changes the settings that are given
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RegionSettings"}
            example: {captures: hold}
      responses:
        "200":
          description: Its settings now.
          content: {application/json: {schema: {$ref: "#/components/schemas/RegionSettings"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: A region's version, epoch and count
      security: [{key: [read_only]}]
      responses:
        "200":
          description: Held captures don't count, and make no version.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, epoch, count, captures, keep_captures]
                properties:
                  version: {type: integer}
                  epoch: {type: integer}
                  count: {type: integer}
                  captures: {$ref: "#/components/schemas/CaptureMode"}
                  keep_captures: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Deletes a region and its records
      description: |
        It is 409 while a device that is not revoked is assigned to it, or while it has held captures
        that are not acknowledged. If the name is used again, its versions go on from where they were.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/changes:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Upserts, patches and deletes records, all or none
      description: |
        No id may be in two lists. Of two upserts of one id, the later wins. Only an upsert makes a
        region; without one, an unknown region is 404.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                upsert:
                  type: array
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/Record"}
                  description: Of two with one id, the later wins.
                patch:
                  type: array
                  maxItems: 10000
                  items: {type: object, additionalProperties: false, required: [id, payload], properties: {id: {type: string}, payload: {}}}
                  description: New payloads for records that the region has. Any other id is 404. A record that is deleted while the request is under way stays deleted.
                delete: {type: array, maxItems: 10000, items: {type: string}}
                unless_written_since:
                  type: integer
                  minimum: 0
                  description: |
                    A version. The ids that have been written since then, or have a live held capture, are
                    left as they are. It is 409 if an import or a rollback has come since, and 410 if the
                    log no longer leads on from that version.
            example:
              upsert: [{id: pole-17, vector: [0.1, 0.7, 0.2, 0.4], payload: {kind: photo}}]
              delete: [pole-9]
      responses:
        "200":
          description: The changes are durable, and in every version from this one on.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version]
                properties:
                  version: {type: integer}
                  left_out: {type: array, items: {type: string}, description: "The ids that `unless_written_since` has left, if any."}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/captures:
    parameters: [{$ref: "#/components/parameters/region"}]
    get:
      summary: Every confirmed add once, in order, deleted since or not
      description: |
        A cursor answers 410 if captures after it have passed their retention, or if the cloud was
        put back to a backup from before it. Reading releases nothing: held captures are kept until they
        are acknowledged. A page may be shorter than `limit` anywhere, and is empty only at the end.
        A busy feed may give no empty page. To find its present end, give a `skip` beyond it, and read until
        a cursor's first number reaches that of the `next` that you got.
      security: [{key: [read_only]}]
      parameters:
        - {name: after, in: query, schema: {type: string}, description: An earlier page's `next`.}
        - name: skip
          in: query
          schema: {type: integer, minimum: 0, default: 0}
          description: |
            Captures to pass over first, so that several readers can share a long feed. Give them all
            the same `after`. If there are fewer, the page is empty and `next` is the feed's end.
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - name: encoding
          in: query
          schema: {enum: [float, base64], default: float}
          description: With `base64`, each `vector` is one string of little-endian float32.
        - name: cellsync-distinct-ids
          in: header
          schema: {type: string}
          description: With any value, the page ends before an id's second capture.
        - name: cellsync-orders
          in: header
          schema: {type: string}
          description: With any value, each capture has its `order`.
      responses:
        "200":
          description: At the end, an empty list and the same cursor.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [captures, next]
                properties:
                  captures:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, vector, payload, time]
                      properties:
                        id: {type: string}
                        vector:
                          anyOf: [{$ref: "#/components/schemas/Vector"}, {type: string, contentEncoding: base64}]
                        payload: {}
                        time: {type: string, format: date-time, description: When the cloud logged it.}
                        order:
                          type: string
                          description: Names it among its id's captures. The one whose text sorts last beats the others.
                  next: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/captures/ack:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Lets the captures before a cursor expire, once they have passed their retention
      security: [{key: [reviewer]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [cursor]
              properties: {cursor: {type: string, description: A page's `next`.}}
            example: {cursor: 0-0-00000000}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/files:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Stores a file of up to 32 MiB, which the region's tablets can read
      description: Every call about files answers 409 `no_file_store` on a node that was started without `--files`, and 409 `other_file_store` on one whose `--files` is not the cloud's.
      requestBody:
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: It is stored. Storing the same bytes again gives the same name.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name]
                properties: {name: {$ref: "#/components/schemas/FileName"}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: A page of the region's files, by name
      security: [{key: [read_only]}]
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/FileName"}, description: The last page's `next`.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: Each name once.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [files, next]
                properties:
                  files:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, bytes, time, shared]
                      properties:
                        name: {$ref: "#/components/schemas/FileName"}
                        bytes: {type: integer}
                        time: {type: string, format: date-time, description: When it was last uploaded or shared.}
                        shared: {type: boolean, description: Whether the region's tablets can read it.}
                  next: {type: [string, "null"], description: It is null on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/files/{file}:
    parameters:
      - {$ref: "#/components/parameters/region"}
      - {name: file, in: path, required: true, schema: {$ref: "#/components/schemas/FileName"}}
    get:
      summary: A file's bytes, whether or not it is shared
      description: It answers 404 until the file's tablet has sent it, and 500 if the stored bytes lack their hash.
      security: [{key: [read_only]}]
      responses:
        "200":
          description: The whole file.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/files/share:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Lets the region's tablets read files that one of them has sent
      security: [{key: [reviewer]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [names]
              properties: {names: {$ref: "#/components/schemas/FileNames"}}
            example: {names: [6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85]}
      responses:
        "200":
          description: Each name once. A tablet may have yet to send those that are `missing`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [shared, missing]
                properties:
                  shared: {$ref: "#/components/schemas/FileNames"}
                  missing: {$ref: "#/components/schemas/FileNames"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/files/delete:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Deletes files, either by their `names` or by age
      description: >-
        A delete by name is for good, until the office puts the file again. A repeat may count fewer.
        It answers 409 while a node of 0.5.0 runs.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                names: {$ref: "#/components/schemas/FileNames"}
                older_than_s: {type: integer, minimum: 0, description: "An age in seconds, by the store's clock."}
                before: {type: string, format: date-time, description: "It is compared with each file's `time`, and refused if it is ahead of the store's clock."}
                paged: {type: boolean, default: false, description: "Lets a delete by age stop after a page. Without it, one of over 10,000 files is refused."}
                after: {$ref: "#/components/schemas/FileName", description: The last page's `next`.}
                keep_shared: {type: boolean, default: false, description: Deletes only what the office alone can read.}
                dry_run: {type: boolean, default: false, description: Only counts them.}
            example: {older_than_s: 7776000, keep_shared: true, paged: true}
      responses:
        "200":
          description: How many files it found to delete.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [deleted]
                properties:
                  deleted: {type: integer}
                  next: {$ref: "#/components/schemas/FileName", description: It is absent on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/conflicts:
    parameters: [{$ref: "#/components/parameters/region"}]
    get:
      summary: The ids that two folders of one tablet have written without knowing of each other
      security: [{key: [read_only]}]
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The last page's `next`. Begin each new reading without it."}
      responses:
        "200":
          description: Up to 1,000 that no later write has settled, oldest first. A lookup with `writes` shows both sides.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [conflicts, next]
                properties:
                  conflicts:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, time]
                      properties:
                        id: {type: string}
                        time: {type: string, format: date-time, description: When the cloud logged the second write.}
                  next: {type: [string, "null"], description: It is null on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/captures/lookup:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: What has become of some ids, with every write confirmed so far
      security: [{key: [read_only]}]
      parameters:
        - {name: encoding, in: query, schema: {enum: [float, base64], default: float}, description: As for the feed.}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ids]
              properties:
                ids: {type: array, maxItems: 10000, items: {type: string}}
                writes:
                  type: boolean
                  default: false
                  description: >-
                    Lists each id's kept writes too. The call is refused if there are more than 1,000 in all, plus 4 for each id.
            example: {ids: [t/photo-17, a], writes: true}
      responses:
        "200":
          description: Each id once, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, ids]
                properties:
                  version: {type: integer, description: The answer covers every write up to this version.}
                  ids:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, state, order, vector, payload]
                      properties:
                        id: {type: string}
                        state:
                          enum: [held, record, deleted, unknown]
                          description: An unknown id has expired or has not arrived. That is no sign of a delete.
                        order: {type: [string, "null"], description: That of a held capture.}
                        vector: {$ref: "#/components/schemas/VectorIfAny"}
                        payload: {}
                        writes:
                          type: array
                          description: Each comes before those that beat it. Only an `add` has an order and content.
                          items:
                            type: object
                            additionalProperties: false
                            required: [kind, time, order, vector, payload]
                            properties:
                              kind: {enum: [add, delete, office_upsert, office_delete]}
                              time: {type: string, format: date-time, description: When the cloud logged it.}
                              order: {type: [string, "null"]}
                              vector: {$ref: "#/components/schemas/VectorIfAny"}
                              payload: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/promote:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Makes records of those held captures that are live at that point in the log
      security: [{key: [reviewer]}]
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [{required: [captures]}, {required: [ids]}]
              properties:
                captures:
                  type: array
                  maxItems: 10000
                  description: Each becomes a record if it is live, and no other capture of its id does.
                  items:
                    type: object
                    additionalProperties: false
                    required: [id, order]
                    properties: {id: {type: string}, order: {type: string, description: As the feed gave it.}}
                ids: {type: array, maxItems: 10000, items: {type: string}}
                cursor:
                  type: string
                  description: >-
                    With `ids`, how far the feed has been read. Each id means its last capture before that. Without it, the call skips
                    any id that has more than one capture in the feed.
            example: {captures: [{id: tablet-1/photo-17, order: 0006a1f0c2d40000-1c9e44b07a3d52f8-00000011}]}
      responses:
        "200":
          description: An id is skipped if it is deleted, expired, unknown or a record already, or if another of its captures is live.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, promoted, skipped]
                properties:
                  version: {type: integer}
                  promoted: {type: array, items: {type: string}}
                  skipped: {type: array, items: {type: string}}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/records/{id}:
    parameters:
      - {$ref: "#/components/parameters/region"}
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      summary: A record, as it was given
      security: [{key: [read_only]}]
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/search:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Searches a region, as a device would
      description: The first searches of a region on a node read all its codes, while a searchable copy is made.
      security: [{key: [read_only]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              anyOf: [{required: [vector]}, {required: [text]}, {required: [like]}]
              properties:
                vector: {$ref: "#/components/schemas/Vector"}
                k: {type: integer, minimum: 1, maximum: 1000, default: 10}
                text:
                  type: [string, "null"]
                  description: Words and codes to find in payloads' strings. `score` is then a relevance, and higher is better.
                like:
                  description: A record whose vector is the query, in place of `vector`. It is left out. An absent one is 404.
                  type: object
                  additionalProperties: false
                  required: [id]
                  properties: {id: {type: string}, region: {type: [string, "null"]}}
                group_by: {type: [string, "null"], description: A field or a path. No two hits then share a value of it.}
                after:
                  type: [string, "null"]
                  description: The `next` of the page before. Only `k` may change between pages.
                filter: {type: object, description: "Any of the forms in filters.md."}
            example: {vector: [0.1, 0.7, 0.2, 0.4], k: 5, filter: {kind: [photo, note]}}
      responses:
        "200": {$ref: "#/components/responses/Found"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/list:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: A page of the records that match, with no vectors
      description: The order is the same in every version, so paging gives a record once. Held captures are not records.
      security: [{key: [read_only]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                filter: {type: [object, "null"], description: "Any of the forms in filters.md."}
                after: {type: [string, "null"], description: The `next` of the page before.}
                limit: {type: [integer, "null"], minimum: 1, maximum: 10000, default: 1000}
            example: {limit: 100}
      responses:
        "200":
          description: A page. The last has a null `next`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, records, next]
                properties:
                  version: {type: integer}
                  records:
                    type: array
                    items: {type: object, additionalProperties: false, required: [id, payload], properties: {id: {type: string}, payload: {}}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/count:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Counts exactly the records that match
      security: [{key: [read_only]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                filter: {type: [object, "null"], description: "Any of the forms in filters.md."}
                by: {type: [string, "null"], description: "A field or a path, with up to 100,000 values among the matches."}
            example: {filter: {manual: ups-3}, by: edition}
      responses:
        "200":
          description: How many records match, and how many of those have each value, largest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, count, groups]
                properties:
                  version: {type: integer}
                  count: {type: integer}
                  groups:
                    type: array
                    items: {type: object, additionalProperties: false, required: [value, count], properties: {value: {}, count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/search:
    post:
      summary: Searches all regions as one, or the named ones
      description: >-
        The answer covers every confirmed write. If a region couldn't be searched, `complete` is false and `versions` lacks it.
        `text` is refused, since it ranks within one region.
      security: [{key: [read_only]}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              oneOf: [{required: [vector]}, {required: [like]}]
              properties:
                vector: {$ref: "#/components/schemas/Vector"}
                k: {type: integer, minimum: 1, maximum: 1000, default: 10}
                filter: {type: object, description: "Any of the forms in filters.md."}
                regions:
                  type: [array, "null"]
                  minItems: 1
                  items: {type: string}
                  description: All regions by default. One that doesn't exist is 400.
                like:
                  description: A record whose vector is the query. It needs `region` unless one region is searched. An absent one is 404.
                  type: object
                  additionalProperties: false
                  required: [id]
                  properties: {id: {type: string}, region: {type: [string, "null"]}}
                group_by: {type: [string, "null"], description: "A field or a path. No two hits then share a value of it, even in two regions."}
                after: {type: [string, "null"], description: The `next` of the page before. Only `k` may change between pages.}
            example: {vector: [0.1, 0.7, 0.2, 0.4], k: 5, regions: [north, south]}
      responses:
        "200": {$ref: "#/components/responses/Found"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/parts:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Checks and stores one part of an import, for at least 8 days
      requestBody:
        description: At most 16 MiB, as `cellsync import` and `cellsync_cloud::ImportPart` write it.
        content: {application/octet-stream: {}}
      responses:
        "200": {$ref: "#/components/responses/Part"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/parts/{digest}:
    parameters:
      - {$ref: "#/components/parameters/region"}
      - name: digest
        in: path
        required: true
        description: The first 16 bytes of the part's BLAKE3 hash, in hexadecimal.
        schema: {type: string}
    get:
      summary: Finds a part that an interrupted import has stored
      responses:
        "200": {$ref: "#/components/responses/Part"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/import:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Makes stored parts one version of the region
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [parts]
              properties:
                parts: {type: array, minItems: 1, maxItems: 65536, items: {type: string}}
                overwrite: {type: boolean, default: false, description: Without it a taken id is 409.}
      responses:
        "200":
          description: Devices can sync the records.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, count]
                properties: {version: {type: integer}, count: {type: integer}}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/export:
    parameters: [{$ref: "#/components/parameters/region"}]
    get:
      summary: Every record of one version, as it was given
      security: [{key: [read_only]}]
      parameters:
        - {$ref: "#/components/parameters/checkedEnd"}
        - {name: vectors, in: query, description: "If false, a line has only `id` and `payload`.", schema: {type: boolean, default: true}}
      responses:
        "200": {description: One record on each line., content: {application/jsonl: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/import/preview:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Counts what an import of stored parts would change, and changes nothing
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [parts]
              properties:
                parts: {type: array, minItems: 1, maxItems: 65536, items: {type: string}}
                overwrite: {type: boolean, default: false, description: It is ignored.}
      responses:
        "200":
          description: How many rows have a new id, would replace a different record, or are there already.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [added, changed, unchanged]
                properties: {added: {type: integer}, changed: {type: integer}, unchanged: {type: integer}}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/recode:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Encodes the region again from its originals
      description: No record changes. A large region's finer codes travel in slices, unless its recall can't wait for those. It is 409 while a node of another release runs, or while originals are lost.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      responses:
        "200":
          description: The version in which that began, once devices can sync it, and about what is left.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, records_left, days_left]
                properties: {version: {type: integer}, records_left: {type: integer}, days_left: {type: integer}}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/rollback:
    parameters: [{$ref: "#/components/parameters/region"}]
    post:
      summary: Undoes the back office's writes since a version of the last seven days
      description: Tablets' later captures and deletes stay. An older version is 410.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [version], properties: {version: {type: integer}}}
            example: {version: 1}
      responses:
        "200":
          description: The new version, once devices can sync it.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [version], properties: {version: {type: integer}}}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions/{region}/bundle:
    parameters: [{$ref: "#/components/parameters/region"}]
    get:
      summary: A file that seeds a device with the region
      description: |
        The answer's `cellsync-version` header names its version. To resume a download that was cut,
        ask for that `version` from the `offset` that has arrived. It is 410 once that version has expired.
        Releases lay a bundle out differently, so start again unless the `cellsync-layout` headers of both
        answers are the same.
      security: [{key: [read_only]}]
      parameters:
        - {$ref: "#/components/parameters/checkedEnd"}
        - {name: version, in: query, schema: {type: integer}}
        - {name: offset, in: query, schema: {type: integer}}
      responses:
        "200": {description: It holds no secret., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices:
    post:
      summary: Enrols devices or replaces their tokens, all or none
      description: |
        A new device may name a region that doesn't exist yet. For one that was enrolled before, a
        region that neither exists nor is its own already is 404. A refusal that is only repeated
        for its `Idempotency-Key` has the header `cellsync-refused-before`.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [devices]
              properties:
                devices:
                  type: array
                  maxItems: 10000
                  items:
                    type: object
                    additionalProperties: false
                    required: [name]
                    properties:
                      name: {$ref: "#/components/schemas/Name"}
                      regions: {$ref: "#/components/schemas/Regions"}
                      replace: {type: boolean, default: false, description: Without it a taken name is 409.}
                      first: {$ref: "#/components/schemas/First"}
            example: {devices: [{name: tablet-1, regions: [north]}]}
      responses:
        "200":
          description: One token for each device, in order. The cloud keeps only their hashes.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tokens]
                properties: {tokens: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{name}:
    parameters: [{name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}]
    put:
      summary: Reassigns a device, which can still upload what it captured for earlier regions
      description: A region that neither exists nor is the device's already is 404.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Assignment"}
            example: {regions: [south, north]}
      responses:
        "200":
          description: Its regions now.
          content: {application/json: {schema: {$ref: "#/components/schemas/Assignment"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: The device's line of the status
      security: [{key: [read_only]}]
      responses:
        "200":
          description: The device.
          content: {application/json: {schema: {$ref: "#/components/schemas/Device"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Revokes a device's token, on every node at once
      parameters:
        - {$ref: "#/components/parameters/idempotencyKey"}
        - name: wipe
          in: query
          schema: {type: boolean, default: false}
          description: At its next contact, the tablet erases all but its unconfirmed captures.
      responses:
        "200":
          description: Whether the tablet will be ordered to erase its records.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [wipe]
                properties:
                  wipe: {type: boolean}
                  warning: {type: string, description: "Only for a wipe that changes nothing after a restore that may have lost tokens."}
        default: {$ref: "#/components/responses/Error"}
  /v1/keys:
    post:
      summary: Makes a key
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [role]
              properties:
                role: {$ref: "#/components/schemas/Role"}
                name: {type: string, minLength: 1, maxLength: 64, description: For the audit. No two working keys share one.}
            example: {role: read_only, name: prometheus}
      responses:
        "200":
          description: The cloud keeps only its hash.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, key]
                properties: {id: {type: string}, key: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: The keys that work
      responses:
        "200":
          description: "`current` marks the one that asked."
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [keys]
                properties:
                  keys:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, role, current]
                      properties:
                        id: {type: string}
                        name: {type: [string, "null"]}
                        role: {$ref: "#/components/schemas/Role"}
                        current: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/keys/{key_id}:
    parameters: [{name: key_id, in: path, required: true, schema: {type: string}, description: Its id or its name.}]
    delete:
      summary: Revokes any key but the one that asks, on every node at once
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      summary: Each admin write once, oldest first
      parameters:
        - {name: after, in: query, schema: {type: string}, description: An earlier page's `next`.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: At the end, an empty list and the same cursor.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [entries, next]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
                  next: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/retrain:
    post:
      summary: Trains a new epoch, and answers once every region has published it
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      responses:
        "200":
          description: Only `published` has changed anything.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [outcome]
                properties:
                  outcome: {enum: [published, too_few_records, worse]}
                  epoch: {type: integer}
                  records: {type: integer}
                  needed: {type: integer}
                  canary: {type: string}
                  factor: {type: number}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/restore:
    post:
      summary: Makes devices follow a store that was put back from a backup
      description: |
        It is 409 without `accept_loss`, or `drill` on a copy. To carry over what was revoked and deleted after the backup,
        run `cellsync restore --store NEW --lost-store OLD` instead. A copy that `cellsync backup`
        made takes no write and serves no device until one of the two has finished.
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                above: {type: integer, description: "A version that every region must pass too."}
                accept_loss:
                  type: boolean
                  default: false
                  description: Accepts that later revocations and deletes are undone.
                drill:
                  type: boolean
                  default: false
                  description: Revokes every token too, so that no tablet in use can follow a rehearsal. It is 409 unless `cellsync backup` made the store.
            example: {accept_loss: true}
      responses:
        "200":
          description: Each region's new version.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [versions]
                properties:
                  versions: {$ref: "#/components/schemas/Versions"}
                  faults: {type: array, items: {type: string}, description: Any damage that the restored store still has.}
                  left_out:
                    type: array
                    items: {type: object}
                    description: If it has given up a slot, the writes to that region that must not be repeated, as `cellsync restore` prints them.
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/verify:
    get:
      summary: Reads and checks the whole store
      parameters: [{$ref: "#/components/parameters/idempotencyKey"}, {$ref: "#/components/parameters/prefer"}]
      responses:
        "200":
          description: A sound store has no faults.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [regions, slots, faults]
                properties:
                  regions: {type: integer}
                  slots: {type: integer}
                  faults: {type: array, items: {type: string}}
        "202": {$ref: "#/components/responses/Running"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Nodes, regions, epochs and devices
      security: [{key: [read_only]}]
      responses:
        "200":
          description: It covers what devices have told any node.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: This node's metrics, for Prometheus
      security: [{key: [read_only]}]
      parameters:
        - {name: fleet, in: query, description: Also work out the metrics of tablets and of unacknowledged captures., schema: {type: boolean, default: false}}
      responses:
        "200": {description: OpenMetrics text., content: {application/openmetrics-text: {}}}
        default: {$ref: "#/components/responses/Error"}
  /fleet:
    get:
      summary: The fleet page
      security: [{key: [read_only]}, {keyAsPassword: []}]
      responses:
        "200": {description: The status for people., content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    key: {type: http, scheme: bearer, description: "An admin's key may do all that a reviewer's may, and that all that a read-only key may."}
    keyAsPassword: {type: http, scheme: basic, description: "Any name, with a key as the password."}
  parameters:
    region: {name: region, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        Random text. For at least seven days, the same request with the same text gets the first one's
        answer and changes nothing more, at any node and however many writes have come between. That holds
        for a refusal too, other than 401, 403 and 429, so send a corrected attempt with new text. If the first
        answer can't be given again, the repeat gets a 409 that says whether the request may have taken effect.
      schema: {type: string}
    checkedEnd:
      name: cellsync-checked-end
      in: header
      description: |
        Some proxies pass a stream that broke off on as a whole one. With this header, which the answer
        repeats, the body is followed by the text `cellsync-end` and its length as 8 little-endian bytes.
      schema: {enum: ["1"]}
    prefer:
      name: Prefer
      in: header
      description: With an `Idempotency-Key`, this asks for 202 while the command runs.
      schema: {enum: [respond-async]}
  responses:
    Found:
      description: Best first.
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
                    score: {type: number}
                    payload: {}
              versions: {$ref: "#/components/schemas/Versions"}
              complete: {type: boolean}
              took_us: {type: integer}
              next: {type: string, description: "The cursor of the next page, for up to 10,000 hits in all."}
    Running:
      description: The command goes on. Send the same request again, with the same `Idempotency-Key`.
      content: {application/json: {schema: {type: object, properties: {state: {enum: [running]}}}}}
    Done:
      description: Done.
      content: {application/json: {schema: {type: object}}}
    Collection:
      description: The settings now.
      content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}
    Part:
      description: The part's name.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [part]
            properties: {part: {type: string}}
    Error:
      description: |
        A failure, with its cause. The code of a 503 is `unavailable` if something that the node needs is away,
        `contended` if a write has lost its races with other nodes, or `restore_needed` if the cloud awaits a restore.
        Send the request again after the first two.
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
    Name: {type: string, pattern: "^[A-Za-z0-9_-][A-Za-z0-9._-]{0,63}$"}
    FileName: {type: string, pattern: "^[0-9a-f]{64}$", description: The BLAKE3 hash of the file's bytes.}
    FileNames: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/FileName"}}
    Regions:
      description: What a device searches. It writes to the first.
      type: array
      maxItems: 64
      items: {$ref: "#/components/schemas/Name"}
    Vector: {type: array, minItems: 2, maxItems: 4096, items: {type: number, format: float}}
    Versions: {type: object, additionalProperties: {type: integer}}
    CaptureMode: {enum: [share, hold]}
    Role: {enum: [admin, reviewer, read_only]}
    First:
      type: object
      description: >-
        A filter of at most 8 KiB, in any of the forms in filters.md. A new region's matching records are downloaded and
        searchable before the rest. A request that names regions and has no `first` removes the device's filter.
    Assignment:
      type: object
      additionalProperties: false
      required: [regions]
      properties:
        regions: {$ref: "#/components/schemas/Regions"}
        first: {$ref: "#/components/schemas/First"}
        drop_first:
          type: boolean
          default: false
          description: The tablet lets go of its old regions before it downloads the new.
    Collection:
      type: object
      additionalProperties: false
      properties:
        dim: {type: [integer, "null"], minimum: 2, maximum: 4096}
        metric: {enum: [cosine, l2, dot], default: cosine}
        model: {type: [string, "null"]}
        dtype: {enum: [f32, f16], default: f32, description: A new collection can't have f16 under l2.}
        captures: {$ref: "#/components/schemas/CaptureMode", description: The mode of new regions. Absent until it is set.}
    RegionSettings:
      type: object
      additionalProperties: false
      properties:
        captures: {$ref: "#/components/schemas/CaptureMode"}
        keep_captures: {type: integer, minimum: 0, description: "200,000 at first."}
    Record:
      type: object
      additionalProperties: false
      required: [id, vector]
      properties:
        id: {type: string, description: 1 to 128 bytes.}
        vector: {$ref: "#/components/schemas/Vector"}
        payload: {description: "Any JSON of up to 4,096 bytes."}
        time: {type: string, format: date-time, description: "Ignored, so that an entry of the feed can be upserted as it is."}
        order: {type: string, description: Ignored too.}
    VectorIfAny:
      anyOf: [{$ref: "#/components/schemas/Vector"}, {type: string, contentEncoding: base64}, {type: "null"}]
    Status:
      type: object
      additionalProperties: false
      required: [collection, epoch, nodes, regions, devices, warnings]
      properties:
        collection: {$ref: "#/components/schemas/Collection"}
        epoch: {type: integer}
        warnings: {type: array, items: {type: string}}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              url: {type: string}
              build: {type: string}
              up: {type: boolean}
              regions: {type: integer}
        regions:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              name: {type: string}
              version: {type: integer}
              published: {type: integer}
              epoch: {type: integer}
              count: {type: integer}
              code_loss: {type: [number, "null"]}
              captures: {$ref: "#/components/schemas/CaptureMode"}
              confirmed_captures: {type: integer}
              download_bytes_per_s: {type: integer}
              devices: {type: integer}
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    Device:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        regions: {$ref: "#/components/schemas/Regions"}
        condition:
          enum: [refused, failing, short_of_space, silent, behind, never_seen, in_step, revoked]
          description: operations.md says what each means.
        reason: {type: string}
        shared_token: {type: boolean, description: Two or more tablets have lately taken turns with its token.}
        versions: {$ref: "#/components/schemas/Versions"}
        last_seen_unix_ms: {type: [integer, "null"]}
        pending: {type: [integer, "null"]}
        pending_files: {type: [integer, "null"]}
        backlog_bytes: {type: [integer, "null"]}
        downloads:
          type: object
          description: By region, how far each first download has got.
          additionalProperties:
            type: object
            additionalProperties: false
            properties: {records: {type: integer}, of_records: {type: integer}}
        free_bytes: {type: [integer, "null"]}
        build: {type: [string, "null"]}
    AuditEntry:
      type: object
      additionalProperties: false
      required: [time, key, key_id, action, region, subject]
      properties:
        time: {type: string, format: date-time}
        key:
          type: [string, "null"]
          description: The key's name, or else its id. Null for a command that worked on the store, or a 0.1.0 node.
        key_id: {type: [string, "null"]}
        action:
          enum: [change, import, promote, ack, rollback, set_region, delete_region, set_collection, enroll,
                 reassign, revoke, wipe, create_key, revoke_key, retrain, restore, set_device]
        region: {type: [string, "null"], description: "The region written to, or the device's first."}
        other_regions: {type: array, items: {type: string}, description: "The device's other regions, and those that the write took from it. Absent if there are none."}
        subject: {type: [string, "null"], description: "The device's name, or the name of the key made or revoked, or its id if it has no name. A `change` has one only if it is about files: `share_files: `, `delete_files: ` or `drop_file: `, and their names or their age."}
