openapi: 3.1.0
info:
  title: Pallas Fleet device API
  version: "1"
  description: The local API of `pallas device`. The token is in the file `http-token` in its data directory.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers: [{url: "http://127.0.0.1:7481"}]
security: [{token: []}]

paths:
  /v1/records/{collection}:
    parameters:
      - $ref: "#/components/parameters/collection"
    get:
      operationId: listRecords
      summary: List records in the order of their ids
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/subscription"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/include"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RecordPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
    get:
      operationId: getRecord
      summary: Read a record
      parameters:
        - $ref: "#/components/parameters/include"
        - $ref: "#/components/parameters/consistency"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SourcedRecord"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRecord
      summary: Create or replace a record
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/read_version"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Object"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchRecord
      summary: Apply a JSON merge patch (RFC 7396)
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/read_version"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Object"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRecord
      summary: Delete a record
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/read_version"
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/increment:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
    post:
      operationId: incrementRecord
      summary: Add exact decimals to top-level members
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/if_version"
        - $ref: "#/components/parameters/read_version"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Deltas"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/history:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
    get:
      operationId: listHistory
      summary: List the writes to a record, oldest first
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/EntryPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/attachments:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
    get:
      operationId: listAttachments
      summary: List the attachments of a record
      parameters:
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AttachmentPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/attachments/{name}:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/name"
    get:
      operationId: getAttachment
      summary: Download an attachment, or one range of it
      parameters:
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/range"
        - $ref: "#/components/parameters/if_range"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putAttachment
      summary: Create or replace an attachment in one request
      parameters:
        - name: background
          in: query
          description: >-
            Lets the device's later writes go ahead of the bytes. A pending write is then only a placeholder, and
            `wait=saved` waits for the write that completes it.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody: {content: {"*/*": {}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteAttachment
      summary: Delete an attachment
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/attachments/{name}/uploads:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/name"
    post:
      operationId: beginUpload
      summary: Start a resumable upload with the Content-Type of this request
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Upload"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/attachments/{name}/uploads/{upload_id}:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/upload_id"
    get:
      operationId: getUpload
      summary: Get the offset at which an upload continues
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Upload"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: continueUpload
      summary: Add bytes to an upload, and finish it unless `more` is true
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/more"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody: {content: {"*/*": {}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/UploadOrWrite"}}}}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{collection}/{id}/uploads:
    parameters:
      - $ref: "#/components/parameters/collection"
      - $ref: "#/components/parameters/id"
    get:
      operationId: listPlaceholders
      summary: List the attachments of a record that any device is still uploading in the background
      parameters:
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AttachmentPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/uploads:
    get:
      operationId: listUploads
      summary: List this device's uploads whose attachments are not saved yet
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PendingUploads"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/uploads/{upload_id}:
    parameters:
      - $ref: "#/components/parameters/upload_id"
    delete:
      operationId: cancelUpload
      summary: Cancel an upload, which frees its space and lets later writes proceed
      responses:
        "200": {description: The others, content: {application/json: {schema: {$ref: "#/components/schemas/PendingUploads"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    post:
      operationId: writeBatch
      summary: Write several records atomically
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/writes:
    get:
      operationId: listWrites
      summary: List the pending or rejected writes of this device
      parameters:
        - $ref: "#/components/parameters/state"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/WritePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/writes/{write_id}:
    parameters:
      - $ref: "#/components/parameters/write_id"
    get:
      operationId: getWrite
      summary: Get the state of a write, or wait until it is saved
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: listChanges
      summary: List saved writes in commit order
      parameters:
        - $ref: "#/components/parameters/collection_filter"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/EntryPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes/stream:
    get:
      operationId: streamChanges
      summary: Follow saved writes as `change` events, each with an Entry and its `cursor`
      parameters:
        - $ref: "#/components/parameters/collection_filter"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/last_event_id"
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Error"}
  /v1/conflicts:
    get:
      operationId: listConflicts
      summary: List unresolved writes whose outcome is not `applied`
      parameters:
        - $ref: "#/components/parameters/collection_filter"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/EntryPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/conflicts/{position}/resolve:
    parameters:
      - $ref: "#/components/parameters/position"
    post:
      operationId: resolveConflict
      summary: Mark a conflict resolved, atomically with optional writes
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody: {required: false, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/indexes:
    get:
      operationId: listIndexes
      summary: List index definitions as records
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RecordPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/indexes/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      operationId: defineIndex
      summary: Declare or replace an index
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/IndexDefinition"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropIndex
      summary: Remove an index
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/indexes/{name}/records:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      operationId: queryIndex
      summary: Find records by an indexed field
      parameters:
        - $ref: "#/components/parameters/equal"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/min"
        - $ref: "#/components/parameters/max"
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/subscription"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/include"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RecordPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/indexes/{name}/totals:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      operationId: computeTotals
      summary: Count and sum the records that an index finds, by group
      parameters:
        - $ref: "#/components/parameters/equal"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/min"
        - $ref: "#/components/parameters/max"
        - $ref: "#/components/parameters/type"
        - {name: group_by, in: query, description: The field whose values form the groups., schema: {type: string}}
        - {name: sum, in: query, description: "Up to 8 fields, joined by commas.", schema: {type: string}}
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/subscription"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Totals"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schemas:
    get:
      operationId: listSchemas
      summary: List the JSON Schemas that this device applies
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SchemaPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schemas/{collection}:
    parameters:
      - $ref: "#/components/parameters/collection"
    put:
      operationId: defineSchema
      summary: Declare or replace the JSON Schema of a collection
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Object"}}}}
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropSchema
      summary: Remove the JSON Schema of a collection
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200": {$ref: "#/components/responses/Write"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscriptions:
    get:
      operationId: listSubscriptions
      summary: List subscriptions
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SubscriptionPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscriptions/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      operationId: getSubscription
      summary: Get the state of a subscription
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Subscription"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: subscribe
      summary: Keep the selected records on the device
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Selection"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Subscription"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unsubscribe
      summary: Remove a subscription
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Object"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the status
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status/findings:
    get:
      operationId: listFindings
      summary: Query the servers, and list the findings that the status page shows
      parameters:
        - {name: lang, in: query, schema: {type: string}, description: "A language tag such as fr. The default is English."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Findings"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status/stream:
    get:
      operationId: streamStatus
      summary: Follow the status as `status` events, each with a Status
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Error"}
  /v1/host:
    post:
      operationId: updateHost
      summary: Report charging, suspension, the access point or a network change, or run scheduled work
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/HostUpdate"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    collection: {name: collection, in: path, required: true, schema: {type: string}}
    id: {name: id, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    upload_id: {name: upload_id, in: path, required: true, schema: {type: string}}
    write_id: {name: write_id, in: path, required: true, schema: {type: string}}
    position: {name: position, in: path, required: true, schema: {type: integer, format: int64}}
    wait:
      name: wait
      in: query
      description: The state to wait for.
      schema: {type: string, enum: [pending, saved]}
    timeout_ms:
      name: timeout_ms
      in: query
      description: How long `wait=saved` waits.
      schema: {type: integer, default: 30000}
    if_version:
      name: if_version
      in: query
      description: The version that the record must have; 0 if it must not exist. Own pending writes do not count.
      schema: {type: integer, format: int64}
    read_version:
      name: read_version
      in: query
      description: The version that the author last read, if the device cannot know it.
      schema: {type: integer, format: int64}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: A repeated key returns the first write and adds none.
      schema: {type: string}
    after:
      name: after
      in: query
      description: The `next` of the previous page. For changes, preferably the `cursor` of a page or an event.
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: The most items on a page. A page also ends at 10,000 items or 4 MiB.
      schema: {type: integer, minimum: 1, default: 100}
    prefix:
      name: prefix
      in: query
      description: The start of the ids, of the indexed text, or of each of several words in any order.
      schema: {type: string}
    collection_filter:
      name: collection
      in: query
      description: Only the writes to this collection.
      schema: {type: string}
    consistency:
      name: consistency
      in: query
      description: Whether the cache or a server without a quorum may answer.
      schema: {type: string, enum: [available, confirmed, stale]}
    subscription:
      name: subscription
      in: query
      description: Search only the records of this subscription, on the device.
      schema: {type: string}
    order:
      name: order
      in: query
      description: The direction of the list. Every page of one list needs the same.
      schema: {type: string, enum: [ascending, descending]}
    include:
      name: include
      in: query
      description: Add the pending writes that the device has from its peers. Not with `consistency=confirmed`.
      schema: {type: string, enum: [peers]}
    partial:
      name: partial
      in: query
      description: Without a server or a subscription, list the records that the device has instead of failing.
      schema: {type: boolean}
    state:
      name: state
      in: query
      description: Rejected writes are the recent saved ones that had no effect.
      schema: {type: string, enum: [pending, rejected]}
    equal:
      name: equal
      in: query
      description: The value of the indexed field.
      schema: {type: string}
    min:
      name: min
      in: query
      description: The lowest value, included.
      schema: {type: string}
    max:
      name: max
      in: query
      description: The highest value, included.
      schema: {type: string}
    type:
      name: type
      in: query
      description: The type of `equal`, `min` and `max`. With `json`, each may be an `Operand`.
      schema: {type: string, enum: [string, number, boolean, json]}
    offset:
      name: offset
      in: query
      description: The offset of the first byte of the body. It must not exceed the offset of the upload.
      schema: {type: integer, format: int64}
    more:
      name: more
      in: query
      description: Whether a later request continues the upload.
      schema: {type: boolean}
    range:
      name: Range
      in: header
      description: One range of bytes.
      schema: {type: string}
    if_range:
      name: If-Range
      in: header
      description: The ETag of an earlier response. If the attachment has changed, `Range` is ignored.
      schema: {type: string}
    last_event_id:
      name: Last-Event-ID
      in: header
      description: The id of an event, or a cursor. It takes the place of `after`.
      schema: {type: string}

  responses:
    Write:
      description: The state of the write. With `wait=saved`, it is saved.
      content: {application/json: {schema: {$ref: "#/components/schemas/Write"}}}
    Pending:
      description: The write is durable on the device.
      content: {application/json: {schema: {$ref: "#/components/schemas/Write"}}}
    Bytes:
      description: The bytes of the attachment, with its content type.
      content: {"*/*": {}}
    Events:
      description: Server-sent events.
      content: {text/event-stream: {}}
    Error:
      description: An error. Status 429 and 503 come with `Retry-After`.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Object: {type: object, additionalProperties: true}
    Deltas: {type: object, additionalProperties: {type: number}}
    Scalar: {type: [string, number, boolean, "null"]}
    Operand:
      description: A value of the first field. An array has those of the first fields of an index on several.
      oneOf: [{$ref: "#/components/schemas/Scalar"}, {type: array, items: {$ref: "#/components/schemas/Scalar"}}]
    Operation: {type: string, enum: [put, patch, increment, delete]}
    Outcome: {type: string, enum: [applied, overwrote, conflict, refused, lost, erased]}
    Source: {type: string, enum: [confirmed, stale, local]}
    Complete: {type: boolean, description: False if the page may lack items of which the device has no copy.}
    UploadOrWrite:
      oneOf: [{$ref: "#/components/schemas/Upload"}, {$ref: "#/components/schemas/Write"}]
    Error:
      type: object
      required: [error, message]
      properties:
        member: {type: string, description: "The dotted path that breaks a schema, or empty for the whole record."}
        error:
          type: string
          enum:
            - invalid_request
            - unauthorized
            - forbidden
            - not_found
            - too_large
            - rate_limited
            - restoring
            - offline
            - not_uploaded
            - no_quorum
            - overloaded
            - index_building
            - storage_failed
            - storage_full
            - closed
        message: {type: string}
        source: {$ref: "#/components/schemas/Source"}
        position: {type: integer, format: int64}
    Record:
      type: object
      required: [id, value, version, pending]
      properties:
        id: {type: string}
        value: {$ref: "#/components/schemas/Object"}
        version: {type: [integer, "null"], format: int64}
        edit_position: {type: integer, format: int64, description: "The newest saved edit of this device that `value` includes beyond `version`"}
        pending: {type: boolean}
        peer_changes: {type: array, items: {$ref: "#/components/schemas/PeerChange"}}
        concurrent_edits: {type: array, items: {$ref: "#/components/schemas/ConcurrentEdit"}}
    SourcedRecord:
      type: object
      required: [id, value, version, pending, source, position]
      properties:
        id: {type: string}
        value: {$ref: "#/components/schemas/Object"}
        version: {type: [integer, "null"], format: int64}
        edit_position: {type: integer, format: int64, description: "The newest saved edit of this device that `value` includes beyond `version`"}
        pending: {type: boolean}
        peer_changes: {type: array, items: {$ref: "#/components/schemas/PeerChange"}}
        concurrent_edits: {type: array, items: {$ref: "#/components/schemas/ConcurrentEdit"}}
        source: {$ref: "#/components/schemas/Source"}
        position: {type: integer, format: int64}
    PeerChange:
      type: object
      description: The pending writes of one peer to a record.
      required: [device, time_ms, write_count, members, uncertain_count]
      properties:
        device: {type: string}
        time_ms: {type: integer, format: int64, description: "The time of its newest write, by its own clock"}
        write_count: {type: integer, format: int64}
        members: {type: array, items: {type: string}, description: JSON pointers to the members that those writes change}
        uncertain_count: {type: integer, format: int64, description: "Further writes that are not added, because the saved state may include them"}
    ConcurrentEdit:
      type: object
      description: A member to which the pending writes of several devices give different values.
      required: [member, values]
      properties:
        member: {type: string, description: A JSON pointer}
        values: {type: array, items: {$ref: "#/components/schemas/DeviceValue"}}
    DeviceValue:
      type: object
      required: [device, value]
      properties:
        device: {type: string}
        value: {description: Null if the device has removed the member}
    Cursor:
      type: string
      description: Where the changes after a page or an event start. It names a position and its branch, and is refused after a forced recovery.
    RecordPage:
      type: object
      required: [items, next, complete, source, position, cursor]
      properties:
        cursor: {$ref: "#/components/schemas/Cursor"}
        complete: {$ref: "#/components/schemas/Complete"}
        items: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: {type: [string, "null"]}
        source: {$ref: "#/components/schemas/Source"}
        position: {type: integer, format: int64}
    Entry:
      type: object
      required: [position, write_id, device, time_ms, collection, id, op, value, outcome]
      properties:
        position: {type: integer, format: int64}
        write_id: {type: string}
        device: {type: string}
        time_ms: {type: integer, format: int64}
        collection: {type: string}
        id: {type: string}
        op: {$ref: "#/components/schemas/Operation"}
        value: {type: [object, "null"]}
        outcome: {$ref: "#/components/schemas/Outcome"}
        previous:
          description: In a list of conflicts, the record just before this write; null if it did not exist.
          oneOf: [{$ref: "#/components/schemas/RecordVersion"}, {type: "null"}]
    RecordVersion:
      type: object
      required: [value, version]
      properties:
        value: {$ref: "#/components/schemas/Object"}
        version: {type: integer, format: int64}
    EntryPage:
      type: object
      required: [items, next, complete, source, position, cursor]
      properties:
        cursor: {$ref: "#/components/schemas/Cursor"}
        complete: {$ref: "#/components/schemas/Complete"}
        items: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        next: {type: [integer, "null"], format: int64}
        source: {$ref: "#/components/schemas/Source"}
        position: {type: integer, format: int64}
    Change:
      type: object
      required: [collection, id, op]
      properties:
        collection: {type: string}
        id: {type: string}
        op: {$ref: "#/components/schemas/Operation"}
        value: {type: [object, "null"]}
        if_version: {type: [integer, "null"], format: int64}
        read_version: {type: [integer, "null"], format: int64}
    Batch:
      type: object
      required: [writes]
      properties:
        writes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    Write:
      type: object
      required: [write_id, state]
      properties:
        write_id: {type: string}
        state: {type: string, enum: [pending, saved]}
        position: {type: integer, format: int64}
        outcome: {$ref: "#/components/schemas/Outcome"}
        copy_count:
          type: integer
          description: From `getWrite`, while pending. The other devices that have stored the write, and can deliver it.
    WriteSummary:
      type: object
      required: [write_id, state, time_ms, writes]
      properties:
        write_id: {type: string}
        state: {type: string, enum: [pending, saved]}
        position: {type: integer, format: int64}
        outcome: {$ref: "#/components/schemas/Outcome"}
        time_ms: {type: [integer, "null"], format: int64}
        writes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    WritePage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/WriteSummary"}}
        next: {type: [integer, "null"], format: int64}
    Attachment:
      type: object
      required: [collection, id, name, content_type, size, upload_id]
      properties:
        collection: {type: string}
        id: {type: string}
        name: {type: string}
        content_type: {type: string}
        size: {type: integer, format: int64}
        upload_id: {type: string}
    PendingUploads:
      type: object
      required: [items]
      properties:
        items:
          type: array
          items:
            type: object
            required: [collection, id, name, content_type, size, upload_id, remaining_bytes]
            properties:
              collection: {type: string}
              id: {type: string}
              name: {type: string}
              content_type: {type: string}
              size: {type: integer, format: int64}
              upload_id: {type: string}
              remaining_bytes: {type: integer, format: int64}
    AttachmentPage:
      type: object
      required: [items, next, complete, source, position, cursor]
      properties:
        cursor: {$ref: "#/components/schemas/Cursor"}
        complete: {$ref: "#/components/schemas/Complete"}
        items: {type: array, items: {$ref: "#/components/schemas/Attachment"}}
        next: {type: [string, "null"]}
        source: {$ref: "#/components/schemas/Source"}
        position: {type: integer, format: int64}
    Upload:
      type: object
      required: [upload_id, offset]
      properties:
        upload_id: {type: string}
        offset: {type: integer, format: int64}
    IndexDefinition:
      type: object
      required: [collection, field]
      properties:
        collection: {type: string}
        field:
          description: A dotted path, or those of an index on several fields.
          oneOf: [{type: string}, {type: array, items: {type: string}, minItems: 1, maxItems: 8}]
        text: {type: string, enum: [folded, words, exact]}
    Totals:
      type: object
      required: [groups, source, position, complete]
      properties:
        groups:
          type: array
          items:
            type: object
            required: [key, count, sums, non_numeric_count]
            properties:
              key: {$ref: "#/components/schemas/Scalar"}
              count: {type: integer, format: int64}
              sums: {type: object, additionalProperties: {type: number}, description: The exact sum of each field.}
              non_numeric_count: {type: integer, format: int64, description: The values that the sums omit.}
        source: {$ref: "#/components/schemas/Source"}
        position: {type: integer, format: int64}
        complete: {$ref: "#/components/schemas/Complete"}
    SchemaPage:
      type: object
      required: [items, next]
      properties:
        items:
          type: array
          items:
            type: object
            required: [collection, schema]
            properties:
              collection: {type: string}
              schema: {$ref: "#/components/schemas/Object"}
        next: {type: "null"}
    Selection:
      type: object
      properties:
        collection: {type: [string, "null"]}
        index: {type: [string, "null"]}
        prefix: {type: [string, "null"]}
        equal: {$ref: "#/components/schemas/Operand"}
        min: {$ref: "#/components/schemas/Operand"}
        max: {$ref: "#/components/schemas/Operand"}
        attachment_bytes:
          type: [integer, "null"]
          format: int64
          minimum: 0
          writeOnly: true
          description: Also keep the newest attachments of the records, up to this total size.
    HeldAttachments:
      type: object
      required: [max_bytes, stored_count, stored_bytes, complete]
      properties:
        max_bytes: {type: integer, format: int64}
        stored_count: {type: integer, format: int64}
        stored_bytes: {type: integer, format: int64}
        complete: {type: boolean}
    Subscription:
      type: object
      required: [name, selection, complete, position, age_ms, failure, attachments]
      properties:
        name: {type: string}
        selection: {$ref: "#/components/schemas/Selection"}
        complete: {type: boolean}
        position: {type: [integer, "null"], format: int64}
        age_ms:
          description: The time since the subscription last had every saved write. Null until it is complete, and if that time is unknown.
          type: [integer, "null"]
          format: int64
        failure: {oneOf: [{$ref: "#/components/schemas/Error"}, {type: "null"}]}
        attachments: {oneOf: [{$ref: "#/components/schemas/HeldAttachments"}, {type: "null"}]}
    SubscriptionPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Subscription"}}
        next: {type: "null"}
    HostUpdate:
      type: object
      properties:
        charging: {type: boolean}
        suspended: {type: boolean}
        network_changed: {type: boolean}
        access_point:
          description: The Wi-Fi access point in use. It replaces the last report. An omitted member is unknown.
          type: object
          properties:
            frequency_mhz: {type: [integer, "null"], description: "From 700 to 65535. Up to 0 means unknown."}
            bssid: {type: [string, "null"], description: "Six hexadecimal bytes. 02:00:00:00:00:00 means unknown."}
        run_ms:
          description: Runs a round of scheduled work, and waits at most this long for its end.
          type: integer
    Findings:
      description: The first says whether work is being saved.
      type: array
      items: {$ref: "#/components/schemas/Finding"}
    Finding:
      type: object
      required: [level, code, parameters, headline, details, detail_messages, device_names, progress_percent]
      properties:
        level: {type: string, enum: [ok, warning, critical]}
        code: {type: string, description: "Stable, such as saving or devices_needed. It may be empty if the server runs 0.4."}
        parameters: {$ref: "#/components/schemas/Object"}
        headline: {type: string}
        details: {type: array, items: {type: string}}
        detail_messages:
          description: The code and the parameters of each of `details`.
          type: array
          items:
            type: object
            required: [code, parameters]
            properties:
              code: {type: string}
              parameters: {$ref: "#/components/schemas/Object"}
        device_names: {type: array, items: {type: string}}
        progress_percent: {type: [integer, "null"]}
    Status:
      type: object
      required:
        - state
        - epoch
        - pending_writes
        - site
        - device
        - has_quorum
        - restore
        - saved_position
        - outbox_writes
        - background_uploads
        - unreadable_writes
        - is_voter
        - is_charging
        - is_suspended
        - storage
        - network
        - power
        - relay
      properties:
        state: {type: string, enum: [online, restoring, offline]}
        epoch: {type: integer, format: int64}
        pending_writes: {type: integer, format: int64}
        site: {type: string}
        device: {type: string}
        writable_collections:
          type: [array, "null"]
          items: {type: string}
          description: The collections that the role may write, or null for all. Other writes will be refused.
        has_quorum: {type: boolean}
        restore: {oneOf: [{$ref: "#/components/schemas/RestoreProgress"}, {type: "null"}]}
        saved_position: {type: integer, format: int64}
        outbox_writes: {type: integer, format: int64}
        background_uploads: {type: integer, format: int64}
        unreadable_writes: {type: integer, format: int64}
        is_voter: {type: boolean}
        is_charging: {type: boolean}
        is_suspended: {type: boolean}
        is_revoked: {type: boolean}
        is_outbox_full: {type: boolean, description: The last write was refused for lack of space.}
        is_upload_stalled: {type: boolean, description: A serving server has saved no pending write for 20 s.}
        is_waiting_for_space: {type: boolean, description: The site has no space for the oldest pending write.}
        is_last_write_too_large: {type: boolean, description: The last write was refused for its size alone.}
        storage: {$ref: "#/components/schemas/StorageStatus"}
        network: {$ref: "#/components/schemas/NetworkStatus"}
        power: {$ref: "#/components/schemas/PowerNeeds"}
        relay: {$ref: "#/components/schemas/RelayStatus"}
    RelayStatus:
      type: object
      required: [has_enrolment_proof, peer_count, copied_writes, carried_writes]
      properties:
        has_enrolment_proof: {type: boolean, description: A server has given the device what it needs to connect to others.}
        peer_count: {type: integer, format: int64, description: The devices to which this one is connected.}
        copied_writes: {type: integer, format: int64, description: The pending writes that another device has stored.}
        carried_writes: {type: integer, format: int64, description: The writes of other devices that this one has stored.}
    PowerNeeds:
      type: object
      required: [needs_wake_lock, needs_multicast_lock, next_run_in_ms]
      properties:
        needs_wake_lock: {type: boolean}
        needs_multicast_lock: {type: boolean}
        next_run_in_ms: {type: integer, format: int64}
    RestoreProgress:
      type: object
      required: [verified_bytes, total_bytes, remaining_seconds]
      properties:
        verified_bytes: {type: integer, format: int64}
        total_bytes: {type: integer, format: int64}
        remaining_seconds: {type: [integer, "null"], format: int64}
    StorageStatus:
      type: object
      required:
        - cap_bytes
        - used_bytes
        - outbox_bytes
        - cache_bytes
        - fragment_bytes
        - fsync_count
        - flash_bytes
        - repair_count
        - has_interrupted_write
        - error
      properties:
        cap_bytes: {type: integer, format: int64}
        used_bytes: {type: integer, format: int64}
        outbox_bytes: {type: integer, format: int64}
        cache_bytes: {type: integer, format: int64}
        fragment_bytes: {type: integer, format: int64}
        fsync_count: {type: integer, format: int64}
        flash_bytes: {type: integer, format: int64}
        repair_count: {type: integer, format: int64}
        has_interrupted_write: {type: boolean}
        error: {type: [string, "null"]}
    NetworkStatus:
      type: object
      required: [sent_bytes, received_bytes, sent_packets, received_packets, error]
      properties:
        sent_bytes: {type: integer, format: int64}
        received_bytes: {type: integer, format: int64}
        sent_packets: {type: integer, format: int64}
        received_packets: {type: integer, format: int64}
        error: {type: [string, "null"]}
