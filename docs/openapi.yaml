openapi: 3.1.0
info:
  title: Pallas Fleet device API
  version: "1"
  description: >-
    The local API of `pallas device`; device-api.md is its guide. The token is in the file `http-token` in its data
    directory. Path parameters are percent-encoded, and an unknown query parameter is an error.

    `Host` must be `localhost`, an IP address or one of `--allow-host`. A browser's `Origin` must be the API's own or
    one of `--allow-origin`. Each client address may send 50,000 requests a second (`--max-request-rate`), and 50 with a
    wrong token. On a saturated link, an answer of over 16 KiB after compression becomes `overloaded`, which protects
    writes.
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
      description: >-
        Without a server, an uncached record is an error, never `not_found`. So is a cached one to which a saved edit of
        this device cannot have applied; within a subscription, the receipt of that edit waits for one fetch.
      parameters:
        - $ref: "#/components/parameters/include"
        - $ref: "#/components/parameters/consistency"
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SourcedRecord"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRecord
      summary: Create or replace a record
      description: >-
        The record keeps its member order and the text of its numbers. Two equal creations are both `applied`.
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
      description: >-
        The outcome is `overwrote` if, since the version that the app has read, another device has changed or removed a
        member that the patch changes, at any depth, or removed an object around it, or put the record more than 16
        times.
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
      description: >-
        Deleting a missing record is `applied`. The outcome is also `overwrote` if another device has uploaded an
        attachment of the record that the app has neither listed nor downloaded.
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
      description: >-
        A missing member counts as 0. `40.00` plus `-1` is `39.00`. A number has up to 38 digits.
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
      description: >-
        Other devices list an attachment once every byte is saved, and its author once every byte is in the outbox.
        Without a server, the list is incomplete if the device has only some of it. It also is while a pending `put` may
        create the deleted record again.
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
      description: >-
        The cache keeps recently viewed attachments, in 4 to 8% of the storage cap.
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
      description: >-
        The record need not exist, but the attachment counts as deleted while the record is deleted.
      parameters:
        - name: background
          in: query
          description: >-
            Lets the device's later writes go ahead of the bytes. A pending write is then only a placeholder, and
            `wait=saved` waits for the write that completes it. That write is rejected if an upload, placeholder,
            deletion or erasure of the name was saved after the placeholder.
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
      description: >-
        An unfinished upload keeps only whole chunks of 256 KiB, and can be continued for 30 days.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Upload"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: continueUpload
      summary: Add bytes to an upload, and finish it unless `more` is true
      description: >-
        Requests of one upload may overlap, and repeating the last one returns the same write.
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
      description: >-
        An upload of which another device has a whole relay copy cannot be cancelled.
      responses:
        "200": {description: The others, content: {application/json: {schema: {$ref: "#/components/schemas/PendingUploads"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    post:
      operationId: writeBatch
      summary: Write several records in one transaction
      description: >-
        The changes of this transaction apply in order, at consecutive positions, and its receipt has the last. Each
        `if_version` refers to the state before the transaction.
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
      description: >-
        An event's id is a plain position until the site's first forced recovery, and then its cursor. A cursor of an
        earlier branch fails with `invalid_request`. After a forced recovery, so does a plain position that this device
        has not shown since its start. One that it may also have shown in an earlier branch, or that is at most 1,024 or
        1/64 above a restore point, repeats the changes since the branches forked. `GET /changes` has the same rules, and
        its `next` is then an opaque number.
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
      description: >-
        The outcome is `refused` unless the role may write the conflict's collection. Without an open conflict at that
        position it is `conflict`, and the writes of the body are listed as conflicts.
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
      description: >-
        Operands are strings unless `type` says otherwise, and have up to 4,096 bytes. Texts that share their first
        30,000 bytes are ordered by id.

        On a `words` index, `equal` finds the records that have every word of the operand, and `prefix` those in which
        each starts a word. Results are in the order of the word that matches the operand's longest one.

        On an index with several fields, an array operand requires its values of the first fields, and compares the next
        field with its last value, as in `min=[3,"admitted","2026-01"]`. A missing field is null, and sorts first. A
        record whose arrays combine to over 1 MiB of terms sorts last. A subscription to the first field covers such
        queries.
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
      description: >-
        Values that the index finds equal form one group, and an array contributes each element. The server answers from
        one state, once it has the device's pending writes to the collection. A subscription adds up the records that a
        page would show. Totals update no cached record, so a later local answer may have a lower `position`.

        The limits are 38 digits for a sum, 10,000 group values, and 4 million index rows on the server.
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
      description: >-
        A schema has up to 64 KiB, asserts `format`, and has only references such as `#/$defs/dose`, without a cycle.
        Connected devices receive it.

        A device checks each record as it would show it after the whole transaction. An edit may keep the record's
        earlier violations, and an edit of an uncached record fails only if it would on any record.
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
      description: >-
        An interrupted load resumes. A cached record that a pending edit moves into an index subscription lowers the
        `position` of local answers to its own.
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
      description: >-
        It never waits for the disk or the network. On an idle device it can lag behind the loss of a server.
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
      description: >-
        The write is a `conflict` if another device has written the record since this version. With 0, the record must
        not exist. The device's own later writes are disregarded if one of them is pending, or was included in a read of
        that version; it remembers 16 such versions of a record. Its own creation is disregarded while that is pending,
        or if the latest read or list showed a null `version`.
      schema: {type: integer, format: int64}
    read_version:
      name: read_version
      in: query
      description: >-
        The version on which the write is based. The default is the one that the app last read or listed, which the
        device remembers while it caches the record. Without one, every write of another device counts as unseen.
        Cancelled reads, `HEAD` requests and failed downloads do not count, and a power loss can undo the last reads,
        which can only cause a needless conflict.

        Each data directory is one device, whatever its name, and so is an import. One that is cloned or moved to
        another file system is a new device. Clones of a disk image separate once both have written, and each may then
        conflict with its own unread edit from before a restart.
      schema: {type: integer, format: int64}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: A repeated key returns the first write and adds none. It is an error if the content differs.
      schema: {type: string}
    after:
      name: after
      in: query
      description: The `next` of the previous page. For changes, preferably the `cursor` of a page or an event.
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: >-
        The most items on a page. A page also ends at 10,000 items, 2,000 records or 4 MiB, and at 400 records on a
        device that has subscribed to over about 25,000.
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
      description: >-
        Search only the records of this subscription, on the device. The read waits up to 0.5 s for the server to
        resolve an `edit_position`.
      schema: {type: string}
    order:
      name: order
      in: query
      description: The direction of the list. Every page of one list needs the same.
      schema: {type: string, enum: [ascending, descending]}
    include:
      name: include
      in: query
      description: >-
        Add the pending writes that the device has from its peers, in order of time. Not with `consistency=confirmed`.
        The device keeps up to 20,000 or 16 MiB of them, until saved states replace them or for 30 days. They come only
        from their authors, have up to 256 KiB each, and include no attachment.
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
    Complete:
      type: boolean
      description: >-
        False if the answer may lack uncached items. That happens only with `partial=true`, in a list of attachments,
        and if an own edit moves an uncached record into a subscription while there is no server.
    Version:
      type: [integer, "null"]
      format: int64
      description: >-
        The version to pass as `if_version` or `read_version`. It may be the cached record's, with the newest saved own
        edit in `edit_position`. Under a pending `put`, it is the version that the app saw before, or that of an equal
        cached record. Under a pending `patch` that is conditional or in a transaction, it is at most the version seen
        before; without one, it is 1 or null if the patch hides a member, so that a write conflicts.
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
        version: {$ref: "#/components/schemas/Version"}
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
        version: {$ref: "#/components/schemas/Version"}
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
      description: The changes of one transaction.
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
          description: >-
            A dotted path, on which an array contributes each element. An index on several fields has a list of paths,
            and cannot use `words`.
          oneOf: [{type: string}, {type: array, items: {type: string}, minItems: 1, maxItems: 8}]
        text:
          type: string
          enum: [folded, words, exact]
          default: folded
          description: >-
            Folding ignores case, accents and other optional marks, invisible characters, the script of digits, and the
            interchangeable letters of Arabic, Ethiopic, Burmese, kana and other scripts.

            Words end at Unicode's word boundaries and at punctuation, and also count without it. Within a name, up to
            three words count with or without their spaces (`de la Cruz`, `Delacruz`), and `Müller` equals `Mueller`. In
            Korean and in a script without spaces, any run of characters is found.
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
          description: >-
            Also keep the attachments of the records, newest first, up to this total size. One that exceeds the rest of
            the size or of the store is skipped. They take at most 16,384 chunks of 256 KiB, and yield their space to
            records. Following a collection's attachments takes one of the device's subscriptions. A new attachment is
            downloaded after a second, or after a minute among 100,000; a replaced or deleted one disappears at once.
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
          description: >-
            The time since the subscription last had every saved write, across restarts. Without changes it reaches 4 s,
            or 10 ms for each subscribing device. Null during the first load, and after a restart with a clock set back.
          type: [integer, "null"]
          format: int64
        failure:
          description: >-
            A permanent failure, such as a dropped index, ends `complete`. `storage_full` has two causes. If the
            subscription outgrows the cap, or its first load would, it downloads nothing and retries at intervals from
            10 s to 85 minutes; of overlapping ones, the largest stops first. If the outbox or a full disk has the space
            of its updates, it keeps its older `position`, unless the oldest write waits for them or a smaller
            subscription needs the disk.
          oneOf: [{$ref: "#/components/schemas/Error"}, {type: "null"}]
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
        code: {type: string, description: "Stable, such as saving or devices_needed. A server of release 0.4 leaves it empty."}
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
      required: [has_enrolment_proof, peer_count, copied_writes, copied_uploads, carried_writes]
      properties:
        has_enrolment_proof: {type: boolean, description: A server has given the device what it needs to connect to others.}
        peer_count: {type: integer, format: int64, description: The devices to which this one is connected.}
        copied_writes: {type: integer, format: int64, description: The pending writes that another device has stored.}
        copied_uploads: {type: integer, format: int64, description: The same for background uploads.}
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
