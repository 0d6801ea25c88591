openapi: 3.1.0
info:
  title: Cairn client API
  version: v1
  description: The unary methods of cairn.v1.CairnService as JSON over HTTP. See docs/reference/api.md.
paths:
  /cairn.v1.CairnService/CheckpointChain:
    post:
      tags:
        - cairn.v1.CairnService
      summary: CheckpointChain
      description: CheckpointChain returns once a checkpoint covers the chain's current state.
      operationId: cairn.v1.CairnService.CheckpointChain
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.CheckpointChainRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.CheckpointChainResponse'
  /cairn.v1.CairnService/CheckpointPartition:
    post:
      tags:
        - cairn.v1.CairnService
      summary: CheckpointPartition
      description: CheckpointPartition does the same for every chain of a partition.
      operationId: cairn.v1.CairnService.CheckpointPartition
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.CheckpointPartitionRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.CheckpointPartitionResponse'
  /cairn.v1.CairnService/FindBlock:
    post:
      tags:
        - cairn.v1.CairnService
      summary: FindBlock
      description: FindBlock searches history for one step of a payment.
      operationId: cairn.v1.CairnService.FindBlock
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.FindBlockRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.FindBlockResponse'
  /cairn.v1.CairnService/GetBalances:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetBalances
      description: GetBalances returns the balances of several chains of one partition, at one position.
      operationId: cairn.v1.CairnService.GetBalances
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetBalancesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetBalancesResponse'
  /cairn.v1.CairnService/GetBlock:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetBlock
      description: GetBlock returns one certified block.
      operationId: cairn.v1.CairnService.GetBlock
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetBlockRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetBlockResponse'
  /cairn.v1.CairnService/GetChain:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetChain
      description: GetChain returns a chain's current state.
      operationId: cairn.v1.CairnService.GetChain
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetChainRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetChainResponse'
  /cairn.v1.CairnService/GetChains:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetChains
      description: GetChains is GetChain for several chains of one partition, at one position.
      operationId: cairn.v1.CairnService.GetChains
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetChainsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetChainsResponse'
  /cairn.v1.CairnService/GetChannels:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetChannels
      description: GetChannels returns channel sequence numbers of chains in one partition.
      operationId: cairn.v1.CairnService.GetChannels
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetChannelsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetChannelsResponse'
  /cairn.v1.CairnService/GetNetwork:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetNetwork
      description: GetNetwork returns the network's parameters, committee and node addresses.
      operationId: cairn.v1.CairnService.GetNetwork
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetNetworkRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetNetworkResponse'
  /cairn.v1.CairnService/GetPayment:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetPayment
      description: |-
        GetPayment follows an operation through relays and refunds. It fails with
         ERROR_REASON_NOT_FOUND if the operation has not executed but still can, and with
         ERROR_REASON_EXPIRED if it never will.
      operationId: cairn.v1.CairnService.GetPayment
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetPaymentRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetPaymentResponse'
  /cairn.v1.CairnService/GetPosition:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetPosition
      description: GetPosition returns a partition's latest certified batch on the node.
      operationId: cairn.v1.CairnService.GetPosition
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetPositionRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetPositionResponse'
  /cairn.v1.CairnService/GetRecord:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetRecord
      description: GetRecord returns one record of a chain.
      operationId: cairn.v1.CairnService.GetRecord
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetRecordRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetRecordResponse'
  /cairn.v1.CairnService/GetRecoveryLog:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetRecoveryLog
      description: |-
        GetRecoveryLog returns what the node itself holds, also while it serves nothing else, so that
         "cairn resume" can find a consistent end. That recovery may discard the returned batches.
      operationId: cairn.v1.CairnService.GetRecoveryLog
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetRecoveryLogRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetRecoveryLogResponse'
  /cairn.v1.CairnService/GetStatus:
    post:
      tags:
        - cairn.v1.CairnService
      summary: GetStatus
      description: |-
        GetStatus returns the state of the node itself, also while it is starting or
         stopped. It is never forwarded.
      operationId: cairn.v1.CairnService.GetStatus
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.GetStatusRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.GetStatusResponse'
  /cairn.v1.CairnService/ListChains:
    post:
      tags:
        - cairn.v1.CairnService
      summary: ListChains
      description: ListChains returns one page of a partition's chains.
      operationId: cairn.v1.CairnService.ListChains
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.ListChainsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.ListChainsResponse'
  /cairn.v1.CairnService/ListEpochChanges:
    post:
      tags:
        - cairn.v1.CairnService
      summary: ListEpochChanges
      description: ListEpochChanges returns committee changes with their proofs.
      operationId: cairn.v1.CairnService.ListEpochChanges
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.ListEpochChangesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.ListEpochChangesResponse'
  /cairn.v1.CairnService/ListOutbox:
    post:
      tags:
        - cairn.v1.CairnService
      summary: ListOutbox
      description: ListOutbox returns one page of a chain's unacknowledged messages.
      operationId: cairn.v1.CairnService.ListOutbox
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.ListOutboxRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.ListOutboxResponse'
  /cairn.v1.CairnService/ListQueue:
    post:
      tags:
        - cairn.v1.CairnService
      summary: ListQueue
      description: |-
        ListQueue returns one page of a partition's inbox, or of one of its streams.
         It needs protocol version 4.
      operationId: cairn.v1.CairnService.ListQueue
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.ListQueueRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.ListQueueResponse'
  /cairn.v1.CairnService/ListRecords:
    post:
      tags:
        - cairn.v1.CairnService
      summary: ListRecords
      description: ListRecords returns one page of a chain's records.
      operationId: cairn.v1.CairnService.ListRecords
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.ListRecordsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.ListRecordsResponse'
  /cairn.v1.CairnService/StoreReservations:
    post:
      tags:
        - cairn.v1.CairnService
      summary: StoreReservations
      description: |-
        StoreReservations durably records planned outages on the node itself. It judges
         nothing: "cairn maintenance" decides from the status of all nodes.
      operationId: cairn.v1.CairnService.StoreReservations
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.StoreReservationsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.StoreReservationsResponse'
  /cairn.v1.CairnService/StreamBatches: {}
  /cairn.v1.CairnService/StreamStatement: {}
  /cairn.v1.CairnService/Submit:
    post:
      tags:
        - cairn.v1.CairnService
      summary: Submit
      description: |-
        Submit executes operations and returns when all of them have a result.
         Repeating a submission with the same operation ID is always safe.
      operationId: cairn.v1.CairnService.Submit
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.SubmitRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.SubmitResponse'
  /cairn.v1.CairnService/SubmitStream: {}
  /cairn.v1.CairnService/WaitCredits:
    post:
      tags:
        - cairn.v1.CairnService
      summary: WaitCredits
      description: WaitCredits waits until legs of sent transfers are credited or refunded.
      operationId: cairn.v1.CairnService.WaitCredits
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/cairn.v1.WaitCreditsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/cairn.v1.WaitCreditsResponse'
  /cairn.v1.CairnService/WatchChain: {}
  /cairn.v1.CairnService/WatchChains: {}
components:
  schemas:
    cairn.v1.Ack:
      type: object
      properties:
        sender:
          type:
            - integer
            - string
          title: sender
          format: int64
        recipient:
          type:
            - integer
            - string
          title: recipient
          format: int64
        sequence:
          type:
            - integer
            - string
          title: sequence
          format: int64
      title: Ack
      additionalProperties: false
      description: Ack acknowledges the messages from sender to recipient up to sequence.
    cairn.v1.Balance:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        error:
          title: error
          description: Set, instead of the fields below, if the chain is not open or the node cannot read it.
          $ref: '#/components/schemas/cairn.v1.Error'
        balance:
          type:
            - integer
            - string
          title: balance
          format: int64
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
        held:
          type:
            - integer
            - string
          title: held
          format: int64
        status:
          title: status
          $ref: '#/components/schemas/cairn.v1.ChainStatus'
      title: Balance
      additionalProperties: false
      description: Balance has the fields of Chain with the same names.
    cairn.v1.Batch:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
        hash:
          type: string
          title: hash
        parentHash:
          type: string
          title: parent_hash
        signers:
          type: array
          items:
            type: integer
          title: signers
          description: The committee indexes of the members in the certificate.
        incomingAcks:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Ack'
          title: incoming_acks
        blocks:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Block'
          title: blocks
          description: |-
            The ordinary blocks, then the checkpoint blocks, each sorted by chain. From protocol
             version 4 on, they are one sorted list, and the lists of acks are empty. A block of
             height 0 then holds what the partition has refunded for a chain that is not open.
        emittedAcks:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Ack'
          title: emitted_acks
      title: Batch
      additionalProperties: false
      description: Batch is a certified batch of one partition, decoded.
    cairn.v1.BatchRange:
      type: object
      properties:
        firstBatchHeight:
          type:
            - integer
            - string
          title: first_batch_height
          format: int64
        lastBatchHeight:
          type:
            - integer
            - string
          title: last_batch_height
          format: int64
      title: BatchRange
      additionalProperties: false
      description: BatchRange is an inclusive range of batch heights.
    cairn.v1.BatchTiming:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        round:
          type: integer
          title: round
        operationCount:
          type: integer
          title: operation_count
        eventTimesUs:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: event_times_us
          description: |-
            From index 1: build started, proposed, proposal received, execution started, executed, validated, prepare vote
             signed and sent, locked, commit vote signed and sent, commit quorum reached, certified, logged, applied.
             An event that did not occur on this node has 0.
        lastPrepareVoter:
          type: string
          title: last_prepare_voter
          description: On a node that collected the votes, the keys of the members whose votes arrived last.
        lastCommitVoter:
          type: string
          title: last_commit_voter
      title: BatchTiming
      additionalProperties: false
      description: BatchTiming says when the steps of an applied batch ended on one node.
    cairn.v1.Block:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        hash:
          type: string
          title: hash
        previousHash:
          type: string
          title: previous_hash
          description: From protocol version 4 on, only the first 16 digits of that hash.
        previousBatchHeight:
          type:
            - integer
            - string
          title: previous_batch_height
          format: int64
          description: The batch that holds the chain's previous block.
        consumed:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Message'
          title: consumed
        operations:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.ExecutedOperation'
          title: operations
        outgoing:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Message'
          title: outgoing
          description: |-
            From protocol version 4 on, the block's hash does not cover their sequence
             numbers, which are 0 in a block that was decoded from a proof.
        stateHash:
          type: string
          title: state_hash
        checkpoint:
          title: checkpoint
          description: Set on a checkpoint block. Before protocol version 4, that has no messages or operations.
          $ref: '#/components/schemas/cairn.v1.Checkpoint'
      title: Block
      additionalProperties: false
      description: Block is one step of one chain.
    cairn.v1.Chain:
      type: object
      properties:
        id:
          type:
            - integer
            - string
          title: id
          format: int64
        kind:
          title: kind
          $ref: '#/components/schemas/cairn.v1.ChainKind'
        owner:
          type: string
          title: owner
        balance:
          type:
            - integer
            - string
          title: balance
          format: int64
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        blockHash:
          type: string
          title: block_hash
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: The batch that holds the latest block.
        stateHash:
          type: string
          title: state_hash
        checkpointHeight:
          type:
            - integer
            - string
          title: checkpoint_height
          format: int64
        outboxMessages:
          type:
            - integer
            - string
          title: outbox_messages
          format: int64
          description: The number of messages sent and not yet acknowledged.
        subscribers:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: subscribers
        quota:
          title: quota
          description: The limits that apply from protocol version 2 on, with defaults filled in.
          $ref: '#/components/schemas/cairn.v1.Quota'
        subscriptionPolicy:
          title: subscription_policy
          $ref: '#/components/schemas/cairn.v1.SubscriptionPolicy'
        approvedSubscribers:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: approved_subscribers
        status:
          title: status
          $ref: '#/components/schemas/cairn.v1.ChainStatus'
        held:
          type:
            - integer
            - string
          title: held
          format: int64
          description: The part of balance that holds reserve. The owner can spend only the rest.
        holds:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Hold'
          title: holds
          description: The open holds, sorted by ID.
        recoveredOwner:
          type: string
          title: recovered_owner
          description: 'While a recovery is pending: the key that replaces owner, and when it does.'
        recoveryTimeMs:
          type:
            - integer
            - string
          title: recovery_time_ms
          format: int64
      title: Chain
      additionalProperties: false
      description: Chain is the current state of one chain.
    cairn.v1.ChainCursor:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        afterBatchHeight:
          type:
            - integer
            - string
          title: after_batch_height
          format: int64
        resumeToken:
          type: string
          title: resume_token
      title: ChainCursor
      additionalProperties: false
      description: |-
        ChainCursor is where WatchChains starts for one chain. The fields are as in
         WatchChainRequest, and a token of either method is valid for both.
    cairn.v1.ChainKind:
      type: string
      title: ChainKind
      enum:
        - CHAIN_KIND_UNSPECIFIED
        - CHAIN_KIND_ACCOUNT
        - CHAIN_KIND_RELAY
        - CHAIN_KIND_ADMIN
        - CHAIN_KIND_PLACEHOLDER
      description: ChainKind says how a chain treats the messages that it consumes.
    cairn.v1.ChainProof:
      type: object
      properties:
        state:
          type: string
          title: state
          format: byte
          description: The bytes whose hash is the state hash.
        blockProof:
          type: string
          title: block_proof
          format: byte
          description: The proof of the latest block, unless that is a checkpoint.
        checkpointBlock:
          type: string
          title: checkpoint_block
          format: byte
          description: Otherwise, the checkpoint block.
        manifestProof:
          type: string
          title: manifest_proof
          format: byte
          description: The manifest pages from the position's certificate to checkpoint_block.
      title: ChainProof
      additionalProperties: false
      description: |-
        ChainProof ties a chain's state to a certificate. All fields are in canonical
         encoding.
    cairn.v1.ChainStatus:
      type: string
      title: ChainStatus
      enum:
        - CHAIN_STATUS_UNSPECIFIED
        - CHAIN_STATUS_ACTIVE
        - CHAIN_STATUS_FROZEN
        - CHAIN_STATUS_CLOSED
      description: ChainStatus is what the controller has done to a chain.
    cairn.v1.ChainSummaries:
      type: object
      properties:
        ids:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: ids
        balances:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: balances
        heights:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: heights
        outboxMessages:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: outbox_messages
        stateHashes:
          type: string
          title: state_hashes
          format: byte
          description: 32 bytes for each chain.
      title: ChainSummaries
      additionalProperties: false
      description: ChainSummaries describes chains in parallel lists, sorted by ID.
    cairn.v1.ChannelQuery:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        sender:
          type:
            - integer
            - string
            - "null"
          title: sender
          format: int64
        recipient:
          type:
            - integer
            - string
            - "null"
          title: recipient
          format: int64
        operationId:
          type: string
          title: operation_id
          format: byte
          description: 'If set, with payer and leg: the credit whose sequence number is requested.'
        payer:
          type:
            - integer
            - string
          title: payer
          format: int64
        leg:
          type: integer
          title: leg
        via:
          type:
            - integer
            - string
            - "null"
          title: via
          format: int64
          description: 'With recipient: the relay of the transfer that ChannelState.backpressure concerns.'
      title: ChannelQuery
      additionalProperties: false
      description: |-
        ChannelQuery asks about the channels from sender to chain and from chain to
         recipient. From protocol version 4 on, a sequence number is a position in the
         stream between the chains' partitions, which other chains share.
    cairn.v1.ChannelState:
      type: object
      properties:
        error:
          title: error
          description: Set if the node cannot read the chain.
          $ref: '#/components/schemas/cairn.v1.Error'
        kind:
          title: kind
          $ref: '#/components/schemas/cairn.v1.ChainKind'
        lastRefundMs:
          type:
            - integer
            - string
          title: last_refund_ms
          format: int64
          description: |-
            When the chain, as a placeholder, last refunded sender; 0 if it never did.
             From version 4 on, with sender and operation_id: the latest time at which it
             may have refunded the credit without credit_refunded being set.
        outboxMessages:
          type:
            - integer
            - string
          title: outbox_messages
          format: int64
          description: |-
            The size of the chain's whole outbox. From version 4 on, it is 0, as are the
             backlogs and the counts of events: see GetChain and ListOutbox.
        received:
          type:
            - integer
            - string
          title: received
          format: int64
          description: The chain has consumed every message of sender up to this sequence number.
        sent:
          type:
            - integer
            - string
          title: sent
          format: int64
          description: The last sequence number sent to recipient or, from version 4 on, to its partition.
        backlog:
          type:
            - integer
            - string
          title: backlog
          format: int64
          description: The number of unacknowledged messages to recipient.
        creditSequence:
          type:
            - integer
            - string
          title: credit_sequence
          format: int64
          description: An upper bound on the credit's sequence number, if the chain has sent it.
        subscriberBacklog:
          type:
            - integer
            - string
          title: subscriber_backlog
          format: int64
          description: |-
            For a relay, and a query with recipient but no operation_id: the largest
             number of unacknowledged messages to one of its subscribers.
        removedSubscriberEvents:
          type:
            - integer
            - string
          title: removed_subscriber_events
          format: int64
          description: |-
            With subscriber_backlog: how many of outbox_messages are events for chains that
             no longer subscribe. It may be a second old, and is 0 below 10,000 outbox_messages.
        stalledSubscriberEvents:
          type:
            - integer
            - string
          title: stalled_subscriber_events
          format: int64
          description: |-
            With subscriber_backlog: how many of outbox_messages wait for subscribers that have
             acknowledged nothing for 4 s, and fit the node's memory for them. It is 0 until the relay is congested.
        parkedMessages:
          type:
            - integer
            - string
          title: parked_messages
          format: int64
          description: |-
            The remaining fields exist from protocol version 4 on.
             The number of messages in the chain's inbox. From 10,000, the chain is congested.
        creditSentMs:
          type:
            - integer
            - string
          title: credit_sent_ms
          format: int64
          description: |-
            With credit_sequence: the timestamp of the batch that sent the credit, or 0 if
             the outcome log no longer has it.
        creditRefunded:
          type: boolean
          title: credit_refunded
          description: 'With sender and operation_id: the chain has refunded the credit.'
        parkedFromSender:
          type:
            - integer
            - string
          title: parked_from_sender
          format: int64
          description: |-
            With sender and without operation_id: how many of parked_messages are from sender, up
             to 100,000, and the first of those. Its timestamp_ms is when it was parked.
        oldestParked:
          title: oldest_parked
          $ref: '#/components/schemas/cairn.v1.OutboxEntry'
        backpressure:
          type: string
          title: backpressure
          description: |-
            With recipient and without operation_id: why the chain cannot pay recipient now, if
             a node would refuse that transfer with ERROR_REASON_BACKPRESSURE.
        hasStreams:
          type: boolean
          title: has_streams
          description: |-
            Always true from version 4 on. Sequence numbers are comparable only between
             answers that agree in it.
        convertedMs:
          type:
            - integer
            - string
          title: converted_ms
          format: int64
          description: |-
            If the partition was upgraded to version 4: the timestamp of its last batch
             of version 3. No sequence number covers a message from before the upgrade.
        closed:
          type: boolean
          title: closed
          description: The chain is closed, so it refunds every credit.
      title: ChannelState
      additionalProperties: false
      description: ChannelState answers one ChannelQuery.
    cairn.v1.Checkpoint:
      type: object
      properties:
        unfinishedMessages:
          type:
            - integer
            - string
          title: unfinished_messages
          format: int64
        snapshotBytes:
          type:
            - integer
            - string
          title: snapshot_bytes
          format: int64
      title: Checkpoint
      additionalProperties: false
      description: Checkpoint summarizes a checkpoint block.
    cairn.v1.CheckpointChainRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
      title: CheckpointChainRequest
      additionalProperties: false
    cairn.v1.CheckpointChainResponse:
      type: object
      properties:
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
        blockHash:
          type: string
          title: block_hash
        unfinishedBlocks:
          type:
            - integer
            - string
          title: unfinished_blocks
          format: int64
        unfinishedMessages:
          type:
            - integer
            - string
          title: unfinished_messages
          format: int64
        snapshotBytes:
          type:
            - integer
            - string
          title: snapshot_bytes
          format: int64
      title: CheckpointChainResponse
      additionalProperties: false
    cairn.v1.CheckpointPartitionRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
      title: CheckpointPartitionRequest
      additionalProperties: false
    cairn.v1.CheckpointPartitionResponse:
      type: object
      properties:
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: A batch whose manifest covers every change made before the request.
      title: CheckpointPartitionResponse
      additionalProperties: false
    cairn.v1.Committee:
      type: object
      properties:
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        members:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Member'
          title: members
        quorum:
          type: integer
          title: quorum
        governanceKeys:
          type: array
          items:
            type: string
          title: governance_keys
        governanceThreshold:
          type: integer
          title: governance_threshold
        registrarKey:
          type: string
          title: registrar_key
        protocolVersion:
          type: integer
          title: protocol_version
        controllerKey:
          type: string
          title: controller_key
          description: The key that freezes, recovers and closes chains, if governance has set one.
        recoveryDelayMs:
          type:
            - integer
            - string
          title: recovery_delay_ms
          format: int64
          description: 'With controller_key: the time in which an owner can cancel a recovery.'
      title: Committee
      additionalProperties: false
      description: Committee is an epoch record, decoded.
    cairn.v1.ConsensusStatus:
      type: object
      properties:
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        round:
          type: integer
          title: round
        certifiedHeight:
          type:
            - integer
            - string
          title: certified_height
          format: int64
          description: The highest certificate that the node knows.
        leader:
          type: string
          title: leader
        member:
          type: boolean
          title: member
        voting:
          type: boolean
          title: voting
        intact:
          type: boolean
          title: intact
          description: False from a start with an empty or damaged disk until the fence is passed.
        fence:
          type: string
          title: fence
          description: 'The state of the signing fence: querying, waiting or passed.'
        fenceHeight:
          type:
            - integer
            - string
          title: fence_height
          format: int64
        waitingFor:
          type: array
          items:
            type: string
          title: waiting_for
          description: The peers whose answers the node lacks while that keeps it from voting.
        activeMembers:
          type: integer
          title: active_members
        marginMissed:
          type: boolean
          title: margin_missed
        equivocations:
          type:
            - integer
            - string
          title: equivocations
          format: int64
          description: The conflicting proposals and votes that the node has received.
        hasWithdrawn:
          type: boolean
          title: has_withdrawn
          description: Whether the member does not lead and has told the committee to skip it.
        inactiveMs:
          type:
            - integer
            - string
          title: inactive_ms
          format: int64
          description: How long the latest batches have not recorded a vote of this member, although it is voting; 0 if they do.
      title: ConsensusStatus
      additionalProperties: false
      description: ConsensusStatus describes a node's part in voting. Peers are named by key.
    cairn.v1.CpuStatus:
      type: object
      properties:
        cores:
          type: number
          title: cores
          format: double
          description: The cores that the node may use, within its container's quota.
        processCores:
          type: number
          title: process_cores
          format: double
          description: The cores that its process has used.
        busyShare:
          type: number
          title: busy_share
          format: double
          description: The part of the time, from 0 to 1, that was not idle.
        stolenShare:
          type: number
          title: stolen_share
          format: double
          description: The part that the hypervisor gave to other guests.
        throttledCores:
          type: number
          title: throttled_cores
          format: double
          description: The mean number of CPUs on which the container's quota kept the process from running.
      title: CpuStatus
      additionalProperties: false
      description: CpuStatus describes the last 8 seconds of the CPUs that the node may use.
    cairn.v1.CreditQuery:
      type: object
      properties:
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
          description: Chosen by the caller and repeated in the result.
        payer:
          type:
            - integer
            - string
          title: payer
          format: int64
        operationId:
          type: string
          title: operation_id
          format: byte
          description: The 16 bytes of the operation ID.
        leg:
          type: integer
          title: leg
        recipient:
          type:
            - integer
            - string
          title: recipient
          format: int64
        via:
          type:
            - integer
            - string
            - "null"
          title: via
          format: int64
        sentBatchHeight:
          type:
            - integer
            - string
          title: sent_batch_height
          format: int64
          description: The batch height in the transfer's SubmitResult.
        retry:
          type: boolean
          title: retry
          description: |-
            Set it if the credit may be more than a second old. It only speeds up the
             answer.
      title: CreditQuery
      additionalProperties: false
      description: |-
        CreditQuery asks for the credit of one leg of a sent transfer. For any other
         leg, the error is ERROR_REASON_NOT_FOUND. If no node has the blocks that decide
         it, the error is ERROR_REASON_OUTCOME_UNKNOWN.
    cairn.v1.CreditResult:
      type: object
      properties:
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
        status:
          title: status
          description: STATUS_CREDITED or STATUS_REFUNDED, unless error is set.
          $ref: '#/components/schemas/cairn.v1.Status'
        error:
          title: error
          $ref: '#/components/schemas/cairn.v1.Error'
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
          description: |-
            The recipient's block that consumed the credit. It is 0 after a refund by a
             relay, and in a SubmitResult whose credit follows from channel sequence numbers.
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: A batch height of the recipient's partition whose state includes the credit.
        proof:
          type: string
          title: proof
          format: byte
          description: The proof of the block at block_height in canonical encoding.
        indirect:
          type: boolean
          title: indirect
          description: |-
            Only a node of 0e0bb7a sets it: the answer depends on what another validator
             reported without a proof, so it is no independent confirmation.
      title: CreditResult
      additionalProperties: false
      description: CreditResult answers one CreditQuery.
    cairn.v1.Encoding:
      type: string
      title: Encoding
      enum:
        - ENCODING_UNSPECIFIED
        - ENCODING_DECODED
        - ENCODING_CANONICAL
        - ENCODING_BOTH
      description: Encoding selects the forms in which history is returned.
    cairn.v1.EntryKind:
      type: string
      title: EntryKind
      enum:
        - ENTRY_KIND_UNSPECIFIED
        - ENTRY_KIND_SENT
        - ENTRY_KIND_RECEIVED
        - ENTRY_KIND_FORWARDED
        - ENTRY_KIND_REFUND_SENT
        - ENTRY_KIND_REFUND_RECEIVED
        - ENTRY_KIND_FROZEN
        - ENTRY_KIND_UNFROZEN
        - ENTRY_KIND_RECOVERY_STARTED
        - ENTRY_KIND_RECOVERY_CANCELLED
        - ENTRY_KIND_CLOSED
        - ENTRY_KIND_HOLD_CREATED
        - ENTRY_KIND_HOLD_CAPTURED
        - ENTRY_KIND_HOLD_VOIDED
        - ENTRY_KIND_REPEATED
      description: EntryKind says why money entered or left a chain, or what else happened to the account.
    cairn.v1.EpochChange:
      type: object
      properties:
        committee:
          title: committee
          $ref: '#/components/schemas/cairn.v1.Committee'
        proof:
          type: string
          title: proof
          format: byte
          description: In canonical encoding.
      title: EpochChange
      additionalProperties: false
      description: EpochChange is a committee and the proof that the previous one certified it.
    cairn.v1.Error:
      type: object
      properties:
        reason:
          title: reason
          $ref: '#/components/schemas/cairn.v1.ErrorReason'
        effect:
          title: effect
          $ref: '#/components/schemas/cairn.v1.ErrorEffect'
        retryable:
          type: boolean
          title: retryable
          description: |-
            Whether the same request, with the same operation ID, can succeed later or
             on another node.
        message:
          type: string
          title: message
        firstAvailableBatchHeight:
          type:
            - integer
            - string
          title: first_available_batch_height
          format: int64
          description: 'With ERROR_REASON_PRUNED: the lowest batch height that the node still has.'
        otherNodes:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Node'
          title: other_nodes
          description: |-
            Up to three nodes of other validators or archives that may be able to answer,
             best first. Only a retryable error of a request without a routing option has them.
      title: Error
      additionalProperties: false
      description: |-
        Error describes a failed call or a failed operation. A failed call carries it
         as a status detail.
    cairn.v1.ErrorEffect:
      type: string
      title: ErrorEffect
      enum:
        - ERROR_EFFECT_UNSPECIFIED
        - ERROR_EFFECT_NOT_APPLIED
        - ERROR_EFFECT_FINAL
        - ERROR_EFFECT_UNKNOWN
      description: ErrorEffect says what an error implies about the operation.
    cairn.v1.ErrorReason:
      type: string
      title: ErrorReason
      enum:
        - ERROR_REASON_UNSPECIFIED
        - ERROR_REASON_INVALID_REQUEST
        - ERROR_REASON_INVALID_SIGNATURE
        - ERROR_REASON_UNKNOWN_CHAIN
        - ERROR_REASON_UNKNOWN_RECIPIENT
        - ERROR_REASON_EXPIRED
        - ERROR_REASON_CONFLICT
        - ERROR_REASON_OUTCOME_UNKNOWN
        - ERROR_REASON_OVERLOADED
        - ERROR_REASON_BACKPRESSURE
        - ERROR_REASON_RATE_LIMITED
        - ERROR_REASON_NOT_READY
        - ERROR_REASON_STOPPED
        - ERROR_REASON_CHAIN_REFUSED
        - ERROR_REASON_NOT_HOSTED
        - ERROR_REASON_PRUNED
        - ERROR_REASON_NOT_FOUND
        - ERROR_REASON_UNAVAILABLE
        - ERROR_REASON_INVALID_PROOF
        - ERROR_REASON_QUOTA_EXCEEDED
        - ERROR_REASON_HOLD_NOT_OPEN
        - ERROR_REASON_UNKNOWN_HOLD
        - ERROR_REASON_UNAUTHENTICATED
        - ERROR_REASON_PERMISSION_DENIED
      description: ErrorReason is the machine-readable cause of an error.
    cairn.v1.ExecutedOperation:
      type: object
      properties:
        operation:
          title: operation
          $ref: '#/components/schemas/cairn.v1.Operation'
        declineReason:
          type: string
          title: decline_reason
          description: Empty if the operation was applied.
        payout:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Leg'
          title: payout
          description: What a capture or a closure has paid. It omits the legs that were captured with 0.
        firstId:
          type: string
          title: first_id
          description: 'With the reasons "repeated" and "key_conflict": the operation that has used the idempotency key.'
        recoveryTimeMs:
          type:
            - integer
            - string
          title: recovery_time_ms
          format: int64
          description: 'For an applied recovery: when the new owner key takes effect.'
      title: ExecutedOperation
      additionalProperties: false
      description: ExecutedOperation is an operation in a block.
    cairn.v1.FindBlockRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
            - "null"
          title: chain
          format: int64
          description: Required, also if it is 0.
        operationId:
          type: string
          title: operation_id
          format: byte
          description: If set, the 16 bytes of the ID of an operation that the block executed.
        sender:
          type:
            - integer
            - string
          title: sender
          format: int64
          description: |-
            Otherwise, the sender and sequence number of a credit or refund that the block
             consumed, and the timestamp of the batch that sent it.
        sequence:
          type:
            - integer
            - string
          title: sequence
          format: int64
        sentMs:
          type:
            - integer
            - string
          title: sent_ms
          format: int64
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        minBatchHeight:
          type:
            - integer
            - string
          title: min_batch_height
          format: int64
          description: As in ReadOptions.
        entry:
          title: entry
          description: If set, the answer is the proof of what the block did with this leg.
          $ref: '#/components/schemas/cairn.v1.LegSelector'
      title: FindBlockRequest
      additionalProperties: false
    cairn.v1.FindBlockResponse:
      type: object
      properties:
        proof:
          type: string
          title: proof
          format: byte
          description: The block proof, or the entry proof, in canonical encoding. It is empty if there is no such block yet.
        paymentSequences:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: payment_sequences
          description: |-
            From protocol version 4 on, with a block proof: the sequence number of each credit
             and refund that the block sends, in order. The proof does not cover them.
      title: FindBlockResponse
      additionalProperties: false
    cairn.v1.GetBalancesRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        chains:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: chains
          description: At most 1,000 chains of that partition.
        options:
          title: options
          description: include_proof adds only the certificate of the position.
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: GetBalancesRequest
      additionalProperties: false
    cairn.v1.GetBalancesResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        balances:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Balance'
          title: balances
          description: One for each chain of the request, in that order.
      title: GetBalancesResponse
      additionalProperties: false
    cairn.v1.GetBlockRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        height:
          type:
            - integer
            - string
          title: height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: The batch that holds the block, from a result or from the next block.
        encoding:
          title: encoding
          $ref: '#/components/schemas/cairn.v1.Encoding'
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
      title: GetBlockRequest
      additionalProperties: false
    cairn.v1.GetBlockResponse:
      type: object
      properties:
        block:
          title: block
          $ref: '#/components/schemas/cairn.v1.Block'
        proof:
          type: string
          title: proof
          format: byte
          description: The block, its certificate and its Merkle path in canonical encoding.
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
      title: GetBlockResponse
      additionalProperties: false
    cairn.v1.GetChainRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        minHeight:
          type:
            - integer
            - string
          title: min_height
          format: int64
          description: The answer shows at least this block height.
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: GetChainRequest
      additionalProperties: false
    cairn.v1.GetChainResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        chain:
          title: chain
          $ref: '#/components/schemas/cairn.v1.Chain'
        proof:
          title: proof
          $ref: '#/components/schemas/cairn.v1.ChainProof'
      title: GetChainResponse
      additionalProperties: false
    cairn.v1.GetChainsRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        chains:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: chains
          description: At most 1,000 chains of that partition.
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: GetChainsRequest
      additionalProperties: false
    cairn.v1.GetChainsResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        chains:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.ProvenChain'
          title: chains
          description: |-
            In the order of the request. The list ends early after 2 MiB of proofs and holds or,
             with proofs, after 50 ms, but not before the first chain.
      title: GetChainsResponse
      additionalProperties: false
    cairn.v1.GetChannelsRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
          description: The partition of every query's chain.
        queries:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.ChannelQuery'
          title: queries
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: GetChannelsRequest
      additionalProperties: false
    cairn.v1.GetChannelsResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        states:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.ChannelState'
          title: states
          description: In the order of the queries.
        maxChannelBacklog:
          type:
            - integer
            - string
          title: max_channel_backlog
          format: int64
          description: The answering node's replica.max_channel_backlog.
      title: GetChannelsResponse
      additionalProperties: false
    cairn.v1.GetNetworkRequest:
      type: object
      title: GetNetworkRequest
      additionalProperties: false
    cairn.v1.GetNetworkResponse:
      type: object
      properties:
        networkId:
          type: string
          title: network_id
          description: The hash of the genesis file. Every signature is bound to it.
        name:
          type: string
          title: name
        currency:
          type: string
          title: currency
        scale:
          type: integer
          title: scale
          description: The number of decimal digits of the currency's smallest unit.
        partitionCount:
          type: integer
          title: partition_count
        operationTtlMs:
          type:
            - integer
            - string
          title: operation_ttl_ms
          format: int64
        committee:
          title: committee
          description: The latest committee that the node knows.
          $ref: '#/components/schemas/cairn.v1.Committee'
        self:
          title: self
          description: The node that answered.
          $ref: '#/components/schemas/cairn.v1.Node'
        nodes:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Node'
          title: nodes
        genesisJson:
          type: string
          title: genesis_json
        timeMs:
          type:
            - integer
            - string
          title: time_ms
          format: int64
          description: The node's clock in Unix milliseconds.
      title: GetNetworkResponse
      additionalProperties: false
    cairn.v1.GetPaymentRequest:
      type: object
      properties:
        sender:
          type:
            - integer
            - string
            - "null"
          title: sender
          format: int64
          description: Required, also if it is 0.
        id:
          type: string
          title: id
        includeReceipt:
          type: boolean
          title: include_receipt
          description: Asks for a receipt that proves one leg and reveals no other payment.
        minBatchHeights:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: min_batch_heights
          description: The min_batch_height of ReadOptions for each partition, from partition 0. It may end early.
        leg:
          type:
            - integer
            - "null"
          title: leg
          description: Limits the answer to the leg with this index. A receipt needs it if the transfer has several.
        discloseBlocks:
          type: boolean
          title: disclose_blocks
          description: |-
            Makes the receipt hold whole blocks, which reveal other payments. Only such a receipt
             proves all legs at once, an operation other than a transfer, or a batch of protocol version 1.
        firstEpoch:
          type:
            - integer
            - string
          title: first_epoch
          format: int64
          description: The earliest trust root from which the receipt must verify. 0 is genesis.
        routing:
          title: routing
          description: Applies to the search for each block.
          $ref: '#/components/schemas/cairn.v1.Routing'
      title: GetPaymentRequest
      additionalProperties: false
    cairn.v1.GetPaymentResponse:
      type: object
      properties:
        payment:
          title: payment
          $ref: '#/components/schemas/cairn.v1.Payment'
        receipt:
          title: receipt
          $ref: '#/components/schemas/cairn.v1.Receipt'
      title: GetPaymentResponse
      additionalProperties: false
    cairn.v1.GetPositionRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: GetPositionRequest
      additionalProperties: false
    cairn.v1.GetPositionResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        hasNoLaterCommitVote:
          type: boolean
          title: has_no_later_commit_vote
          description: The node has sent no commit vote for a batch after the position.
      title: GetPositionResponse
      additionalProperties: false
    cairn.v1.GetRecordRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        key:
          type: string
          title: key
          format: byte
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: GetRecordRequest
      additionalProperties: false
    cairn.v1.GetRecordResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        value:
          type: string
          title: value
          format: byte
      title: GetRecordResponse
      additionalProperties: false
    cairn.v1.GetRecoveryLogRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        firstBatchHeight:
          type:
            - integer
            - string
          title: first_batch_height
          format: int64
          description: The batches to return. With 0 for both, the response describes the node instead.
        lastBatchHeight:
          type:
            - integer
            - string
          title: last_batch_height
          format: int64
      title: GetRecoveryLogRequest
      additionalProperties: false
    cairn.v1.GetRecoveryLogResponse:
      type: object
      properties:
        certificates:
          type: array
          items:
            type: string
            format: byte
          title: certificates
          description: Consecutive batches from first_batch_height. A size limit can end them early.
        bodies:
          type: array
          items:
            type: string
            format: byte
          title: bodies
        earliestStateHeight:
          type:
            - integer
            - string
            - "null"
          title: earliest_state_height
          format: int64
          description: The lowest batch height from which the node can rebuild the state. Absent if it has no state.
        storedBatchHeight:
          type:
            - integer
            - string
          title: stored_batch_height
          format: int64
          description: The last batch in the node's history stores, which it lists for this call.
        resumeStatements:
          type: array
          items:
            type: string
            format: byte
          title: resume_statements
          description: The canonical encoding of each resume statement that the node has accepted.
        lostDiskKeys:
          type: array
          items:
            type: string
          title: lost_disk_keys
          description: The keys for which the node holds a valid lost-disk statement.
        lockedBatchHeight:
          type:
            - integer
            - string
          title: locked_batch_height
          format: int64
          description: The height of the batch on which the node holds a lock, or 0. Another node may hold its certificate.
        lock:
          type: string
          title: lock
          format: byte
          description: The prepare certificate and the body of that batch. Both are empty if the node lacks the body, or has stopped one of its chains.
        lockedBody:
          type: string
          title: locked_body
          format: byte
        dataDirectoryTimeMs:
          type:
            - integer
            - string
          title: data_directory_time_ms
          format: int64
          description: When the node's data directory was created, or 0 if that is not known.
        savepointRecords:
          type: object
          title: savepoint_records
          additionalProperties:
            type: string
            title: value
            format: byte
          description: The record of each of the node's savepoints of protocol version 4, by batch height. It has the streams after that batch.
      title: GetRecoveryLogResponse
      additionalProperties: false
    cairn.v1.GetRecoveryLogResponse.SavepointRecordsEntry:
      type: object
      properties:
        key:
          type:
            - integer
            - string
          title: key
          format: int64
        value:
          type: string
          title: value
          format: byte
      title: SavepointRecordsEntry
      additionalProperties: false
    cairn.v1.GetStatusRequest:
      type: object
      properties:
        timingSinceUs:
          type:
            - integer
            - string
            - "null"
          title: timing_since_us
          format: int64
          description: If present, the response has the timing records that are later than this value of TimingRecords.time_us.
      title: GetStatusRequest
      additionalProperties: false
    cairn.v1.GetStatusResponse:
      type: object
      properties:
        status:
          title: status
          $ref: '#/components/schemas/cairn.v1.NodeStatus'
        timing:
          title: timing
          $ref: '#/components/schemas/cairn.v1.TimingRecords'
      title: GetStatusResponse
      additionalProperties: false
    cairn.v1.Hold:
      type: object
      properties:
        id:
          type: string
          title: id
          description: The ID of the operation that created it.
        legs:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Leg'
          title: legs
        deadlineMs:
          type:
            - integer
            - string
          title: deadline_ms
          format: int64
        resolver:
          type: string
          title: resolver
          description: The public key that may capture or void it.
      title: Hold
      additionalProperties: false
      description: Hold reserves a part of its payer's balance for legs, until it is captured or voided or its deadline passes.
    cairn.v1.HostCounters:
      type: object
      properties:
        timeUs:
          type:
            - integer
            - string
          title: time_us
          format: int64
        processSeconds:
          type: number
          title: process_seconds
          format: double
          description: The CPU time of the node's process.
        taskSeconds:
          type: number
          title: task_seconds
          format: double
          description: The time of the CPUs that the process may use, by state. Tasks include the process.
        interruptSeconds:
          type: number
          title: interrupt_seconds
          format: double
        ioWaitSeconds:
          type: number
          title: io_wait_seconds
          format: double
        stolenSeconds:
          type: number
          title: stolen_seconds
          format: double
        idleSeconds:
          type: number
          title: idle_seconds
          format: double
        throttledSeconds:
          type: number
          title: throttled_seconds
          format: double
          description: The time for which the container's quota kept the process from a CPU.
        receivedBytes:
          type:
            - integer
            - string
          title: received_bytes
          format: int64
          description: The traffic of the busiest network interface, other than loopback.
        sentBytes:
          type:
            - integer
            - string
          title: sent_bytes
          format: int64
        writtenBytes:
          type:
            - integer
            - string
          title: written_bytes
          format: int64
          description: What the process has written to disks.
      title: HostCounters
      additionalProperties: false
      description: HostCounters is one sample of cumulative counters. Those that the system lacks are 0.
    cairn.v1.LedgerStatus:
      type: object
      properties:
        chainCount:
          type:
            - integer
            - string
          title: chain_count
          format: int64
        outboxMessages:
          type:
            - integer
            - string
          title: outbox_messages
          format: int64
        rebuiltOutboxMessages:
          type:
            - integer
            - string
          title: rebuilt_outbox_messages
          format: int64
          description: The outbox messages rebuilt from checkpoints when the node started.
        oldestUndeliveredMs:
          type:
            - integer
            - string
          title: oldest_undelivered_ms
          format: int64
        oldestUncoveredMs:
          type:
            - integer
            - string
          title: oldest_uncovered_ms
          format: int64
          description: The age of the oldest change that no checkpoint covers.
        unavailableChainCount:
          type:
            - integer
            - string
          title: unavailable_chain_count
          format: int64
        unavailableChains:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.UnavailableChain'
          title: unavailable_chains
          description: The first 100 of the chains that are stopped, refused or restoring.
        savepointBatchHeight:
          type:
            - integer
            - string
          title: savepoint_batch_height
          format: int64
          description: The latest batch whose manifest and snapshots are durable in the store.
        oldestSender:
          type:
            - integer
            - string
          title: oldest_sender
          format: int64
          description: The sender of the oldest undelivered message, if oldest_undelivered_ms is not 0.
        streamGapMessages:
          type:
            - integer
            - string
          title: stream_gap_messages
          format: int64
          description: 'From protocol version 4: the unacknowledged messages that the node lacks after a restore, and must fetch.'
        firstStreamGap:
          type: string
          title: first_stream_gap
          description: A description of the first range of those, if there is one.
        parkedMessages:
          type:
            - integer
            - string
          title: parked_messages
          format: int64
          description: |-
            From protocol version 4: the messages in the partition's inbox. They have left
             their outboxes, and count toward oldest_undelivered_ms.
        overdueInboxes:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.ParkedChain'
          title: overdue_inboxes
          description: Up to 100 of the chains with a message that has been parked for over a second, oldest first.
      title: LedgerStatus
      additionalProperties: false
      description: LedgerStatus describes a partition's chains and outboxes.
    cairn.v1.Leg:
      type: object
      properties:
        recipient:
          type:
            - integer
            - string
          title: recipient
          format: int64
        amount:
          type:
            - integer
            - string
          title: amount
          format: int64
          description: In the currency's smallest unit.
        via:
          type:
            - integer
            - string
            - "null"
          title: via
          format: int64
          description: The relay that forwards the payment.
        reference:
          type: string
          title: reference
          format: byte
          description: Data for the recipient, such as an invoice number.
      title: Leg
      additionalProperties: false
      description: Leg is one payment of a transfer.
    cairn.v1.LegSelector:
      type: object
      properties:
        payer:
          type:
            - integer
            - string
          title: payer
          format: int64
        operationId:
          type: string
          title: operation_id
          format: byte
          description: The 16 bytes of the transfer's ID.
        index:
          type: integer
          title: index
      title: LegSelector
      additionalProperties: false
      description: LegSelector names one leg of a transfer.
    cairn.v1.ListChainsRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        startChain:
          type:
            - integer
            - string
          title: start_chain
          format: int64
          description: The lowest chain ID to return.
        limit:
          type: integer
          title: limit
          description: The default and maximum is 1,000.
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
        summarize:
          type: boolean
          title: summarize
          description: Return summaries instead of chains. They have a fifth of the size.
      title: ListChainsRequest
      additionalProperties: false
    cairn.v1.ListChainsResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        chains:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Chain'
          title: chains
          description: Sorted by ID.
        nextChain:
          type:
            - integer
            - string
            - "null"
          title: next_chain
          format: int64
          description: The start_chain of the next page. It is absent on the last page.
        summaries:
          title: summaries
          $ref: '#/components/schemas/cairn.v1.ChainSummaries'
      title: ListChainsResponse
      additionalProperties: false
    cairn.v1.ListEpochChangesRequest:
      type: object
      properties:
        afterEpoch:
          type:
            - integer
            - string
          title: after_epoch
          format: int64
      title: ListEpochChangesRequest
      additionalProperties: false
    cairn.v1.ListEpochChangesResponse:
      type: object
      properties:
        changes:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.EpochChange'
          title: changes
          description: At most 64, in epoch order. Repeat the call until it returns none.
        resumeStatements:
          type: array
          items:
            type: string
            format: byte
          title: resume_statements
          description: The canonical encoding of each resume statement that the node has accepted. One can undo a change.
      title: ListEpochChangesResponse
      additionalProperties: false
    cairn.v1.ListOutboxRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        startRecipient:
          type:
            - integer
            - string
          title: start_recipient
          format: int64
          description: |-
            The first entry to return is the lowest at or after this recipient and
             sequence.
        startSequence:
          type:
            - integer
            - string
          title: start_sequence
          format: int64
        limit:
          type: integer
          title: limit
          description: The default and maximum is 1,000.
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: ListOutboxRequest
      additionalProperties: false
    cairn.v1.ListOutboxResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        entries:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.OutboxEntry'
          title: entries
          description: Sorted by recipient and sequence.
        hasMore:
          type: boolean
          title: has_more
      title: ListOutboxResponse
      additionalProperties: false
    cairn.v1.ListQueueRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        destination:
          type:
            - integer
            - "null"
          title: destination
          description: |-
            Selects the unacknowledged messages of the stream to this partition. If it
             is absent, the queue is the inbox.
        pageToken:
          type: string
          title: page_token
          format: byte
          description: The next_page_token of the previous page.
        limit:
          type: integer
          title: limit
          description: The default and maximum is 1,000.
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: ListQueueRequest
      additionalProperties: false
    cairn.v1.ListQueueResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        streams:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.StreamState'
          title: streams
          description: |-
            One element for each partition, in order. The messages root of the
             position's batch commits to them.
        messages:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.QueuedMessage'
          title: messages
          description: |-
            A stream is sorted by sequence, and the inbox by recipient, sender and
             sequence.
        nextPageToken:
          type: string
          title: next_page_token
          format: byte
          description: Empty on the last page.
      title: ListQueueResponse
      additionalProperties: false
    cairn.v1.ListRecordsRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        pageToken:
          type: string
          title: page_token
          format: byte
        limit:
          type: integer
          title: limit
          description: The default and maximum is 1,000.
        options:
          title: options
          $ref: '#/components/schemas/cairn.v1.ReadOptions'
      title: ListRecordsRequest
      additionalProperties: false
    cairn.v1.ListRecordsResponse:
      type: object
      properties:
        position:
          title: position
          $ref: '#/components/schemas/cairn.v1.Position'
        records:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Record'
          title: records
          description: Sorted by the hash of the key.
        nextPageToken:
          type: string
          title: next_page_token
          format: byte
          description: Empty on the last page.
      title: ListRecordsResponse
      additionalProperties: false
    cairn.v1.LogStatus:
      type: object
      properties:
        firstBatchHeight:
          type:
            - integer
            - string
          title: first_batch_height
          format: int64
          description: The log is empty if last_batch_height is below first_batch_height.
        lastBatchHeight:
          type:
            - integer
            - string
          title: last_batch_height
          format: int64
        archivedBatchHeight:
          type:
            - integer
            - string
          title: archived_batch_height
          format: int64
          description: The height up to which the log is not needed as history.
        intactRanges:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.BatchRange'
          title: intact_ranges
          description: |-
            The batches that the node has written or verified, and not found damaged since.
             Only these count as a copy of history.
        missingRanges:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.BatchRange'
          title: missing_ranges
          description: |-
            The batches that the node must hold and cannot read. It refills them from its
             peers. A stored batch in neither list has not been verified yet.
        storedBatchHeight:
          type:
            - integer
            - string
            - "null"
          title: stored_batch_height
          format: int64
          description: The last batch that an archive knows to be in a history store. Absent without a store.
        confirmedRanges:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.BatchRange'
          title: confirmed_ranges
          description: |-
            The batches that an archive has read back from a history store. With a store,
             only the intact batches in these ranges let another node delete its copy.
        archiveCount:
          type: integer
          title: archive_count
          description: The archives of this partition in the node's nodes file.
      title: LogStatus
      additionalProperties: false
      description: LogStatus describes the batches that a node stores.
    cairn.v1.Member:
      type: object
      properties:
        name:
          type: string
          title: name
        key:
          type: string
          title: key
      title: Member
      additionalProperties: false
      description: Member is one validator of a committee.
    cairn.v1.Message:
      type: object
      properties:
        sender:
          type:
            - integer
            - string
          title: sender
          format: int64
        recipient:
          type:
            - integer
            - string
          title: recipient
          format: int64
        sequence:
          type:
            - integer
            - string
          title: sequence
          format: int64
          description: The message's number on its channel, from 1.
        kind:
          title: kind
          $ref: '#/components/schemas/cairn.v1.MessageKind'
        operationId:
          type: string
          title: operation_id
        payer:
          type:
            - integer
            - string
          title: payer
          format: int64
          description: The chain that executed the operation and receives any refund.
        leg:
          type: integer
          title: leg
          description: The index of the leg in the transfer.
        amount:
          type:
            - integer
            - string
          title: amount
          format: int64
        finalRecipient:
          type:
            - integer
            - string
            - "null"
          title: final_recipient
          format: int64
          description: Set on a credit that the recipient, a relay, is to forward.
        data:
          type: string
          title: data
          format: byte
          description: The payment's reference or the event.
      title: Message
      additionalProperties: false
      description: Message travels on the channel from sender to recipient.
    cairn.v1.MessageKind:
      type: string
      title: MessageKind
      enum:
        - MESSAGE_KIND_UNSPECIFIED
        - MESSAGE_KIND_CREDIT
        - MESSAGE_KIND_REFUND
        - MESSAGE_KIND_EVENT
        - MESSAGE_KIND_SUBSCRIBE
        - MESSAGE_KIND_UNSUBSCRIBE
      description: MessageKind says what a Message does to its recipient.
    cairn.v1.Node:
      type: object
      properties:
        name:
          type: string
          title: name
          description: The name of the validator or archive.
        key:
          type: string
          title: key
          description: The public key of the validator or archive.
        address:
          type: string
          title: address
          description: 'The client API address: host:port, or https://host:port with TLS.'
        partitions:
          type: array
          items:
            type: integer
          title: partitions
        archive:
          type: boolean
          title: archive
      title: Node
      additionalProperties: false
      description: Node is one process of a validator or an archive.
    cairn.v1.NodeStatus:
      type: object
      properties:
        node:
          title: node
          $ref: '#/components/schemas/cairn.v1.Node'
        networkId:
          type: string
          title: network_id
        version:
          type: string
          title: version
        timeMs:
          type:
            - integer
            - string
          title: time_ms
          format: int64
          description: The node's clock in Unix milliseconds.
        startTimeMs:
          type:
            - integer
            - string
          title: start_time_ms
          format: int64
        ready:
          type: boolean
          title: ready
          description: Whether every hosted partition is ready.
        warnings:
          type: array
          items:
            type: string
          title: warnings
          description: Problems of the whole node, such as a failed store or a duplicate key.
        partitions:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.PartitionStatus'
          title: partitions
        warningsByKind:
          type: object
          title: warnings_by_kind
          additionalProperties:
            type: string
            title: value
          description: The entries of warnings, by the kind that the metric cairn_warning shows.
        storageFailed:
          type: boolean
          title: storage_failed
          description: Whether a disk error has stopped the store or a batch log.
        diskFull:
          type: boolean
          title: disk_full
          description: Whether that error was a lack of space. It is false from earlier releases.
        diskFreeBytes:
          type:
            - integer
            - string
          title: disk_free_bytes
          format: int64
          description: The file system of the data directory. Both are 0 if it was not measured.
        diskSizeBytes:
          type:
            - integer
            - string
          title: disk_size_bytes
          format: int64
        reservations:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Reservation'
          title: reservations
          description: The planned outages that the node has stored.
        draining:
          type: boolean
          title: draining
          description: Whether the node has left leadership and clients to others, before its own planned outage.
        expiredReservations:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Reservation'
          title: expired_reservations
          description: The node's own granted outages that expired within the last day without a release, oldest first.
        maxProtocolVersion:
          type: integer
          title: max_protocol_version
          description: The highest protocol version that the node's build executes. Builds without version 3 report 0.
        cpu:
          title: cpu
          $ref: '#/components/schemas/cairn.v1.CpuStatus'
        maxLiveHeapBytes:
          type:
            - integer
            - string
          title: max_live_heap_bytes
          format: int64
          description: The part of memory_limit above which the node admits no operations. It is 0 from earlier releases.
      title: NodeStatus
      additionalProperties: false
      description: NodeStatus is what one node reports about itself.
    cairn.v1.NodeStatus.WarningsByKindEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: WarningsByKindEntry
      additionalProperties: false
    cairn.v1.Operation:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        id:
          type: string
          title: id
          description: A UUIDv7 chosen by the caller. Its timestamp starts the time to live.
        kind:
          title: kind
          $ref: '#/components/schemas/cairn.v1.OperationKind'
        legs:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Leg'
          title: legs
          description: For a transfer or a new hold. All legs apply or none does.
        key:
          type: string
          title: key
          format: byte
          description: The record's name, to set or delete a record.
        value:
          type: string
          title: value
          format: byte
          description: The record's value, or the event to publish.
        target:
          type:
            - integer
            - string
          title: target
          format: int64
          description: |-
            The publisher, to subscribe or unsubscribe. The subscriber, to approve or remove one.
             The recipient of the balance, to close a chain.
        owner:
          type: string
          title: owner
          description: The new owner's public key, to change or recover the owner or to open a chain.
        chainKind:
          title: chain_kind
          description: The kind of the chain to open.
          $ref: '#/components/schemas/cairn.v1.ChainKind'
        committeeChange:
          type: string
          title: committee_change
          format: byte
          description: The committee change in canonical encoding.
        signature:
          type: string
          title: signature
          description: The Ed25519 signature of the operation's digest.
        quota:
          title: quota
          description: To set a quota. A field that is 0 keeps the chain's current limit.
          $ref: '#/components/schemas/cairn.v1.Quota'
        subscriptionPolicy:
          title: subscription_policy
          description: To set the subscription policy.
          $ref: '#/components/schemas/cairn.v1.SubscriptionPolicy'
        hold:
          type: string
          title: hold
          description: 'To capture or void a hold: the ID of the operation that created it. chain is its payer.'
        amounts:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: amounts
          description: 'To capture a hold: the amount of each leg, which may be 0. If it is empty, all legs are paid in full.'
        deadlineMs:
          type:
            - integer
            - string
          title: deadline_ms
          format: int64
          description: 'For a new hold: the last time at which it can be captured, in Unix milliseconds.'
        resolver:
          type: string
          title: resolver
          description: 'For a new hold: the public key that may capture or void it.'
        idempotencyKey:
          type: string
          title: idempotency_key
          format: byte
          description: |-
            Optional, for a transfer or a new hold: up to 255 bytes, such as an order ID. A later operation
             of the chain with this key and the same legs returns this one, whatever its ID.
        idempotencyLifetimeMs:
          type:
            - integer
            - string
          title: idempotency_lifetime_ms
          format: int64
          description: 'With idempotency_key: how long the key stays in use, at most 24 hours.'
      title: Operation
      additionalProperties: false
      description: |-
        Operation is a signed instruction to one chain. Keys, hashes and signatures
         are hexadecimal throughout the API.
    cairn.v1.OperationKind:
      type: string
      title: OperationKind
      enum:
        - OPERATION_KIND_UNSPECIFIED
        - OPERATION_KIND_TRANSFER
        - OPERATION_KIND_SET_RECORD
        - OPERATION_KIND_DELETE_RECORD
        - OPERATION_KIND_PUBLISH
        - OPERATION_KIND_SUBSCRIBE
        - OPERATION_KIND_UNSUBSCRIBE
        - OPERATION_KIND_CHANGE_OWNER
        - OPERATION_KIND_OPEN_CHAIN
        - OPERATION_KIND_CHANGE_COMMITTEE
        - OPERATION_KIND_SET_QUOTA
        - OPERATION_KIND_APPROVE_SUBSCRIBER
        - OPERATION_KIND_REMOVE_SUBSCRIBER
        - OPERATION_KIND_SET_SUBSCRIPTION_POLICY
        - OPERATION_KIND_FREEZE
        - OPERATION_KIND_UNFREEZE
        - OPERATION_KIND_RECOVER_OWNER
        - OPERATION_KIND_CANCEL_RECOVERY
        - OPERATION_KIND_CLOSE_CHAIN
        - OPERATION_KIND_CREATE_HOLD
        - OPERATION_KIND_CAPTURE_HOLD
        - OPERATION_KIND_VOID_HOLD
      description: OperationKind selects the fields of an Operation that are used.
    cairn.v1.OutboxEntry:
      type: object
      properties:
        message:
          title: message
          $ref: '#/components/schemas/cairn.v1.Message'
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: |-
            From protocol version 4 on, it is 0 once the outcome of the message's cause has
             expired. timestamp_ms is then an upper bound.
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
      title: OutboxEntry
      additionalProperties: false
      description: OutboxEntry is an unacknowledged message and the block that sent it.
    cairn.v1.ParkedChain:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        messages:
          type:
            - integer
            - string
          title: messages
          format: int64
        oldestMs:
          type:
            - integer
            - string
          title: oldest_ms
          format: int64
          description: The time since the oldest of them was parked, and its sender.
        oldestSender:
          type:
            - integer
            - string
          title: oldest_sender
          format: int64
      title: ParkedChain
      additionalProperties: false
      description: ParkedChain is a recipient of parked messages.
    cairn.v1.PartitionStatus:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        phase:
          type: string
          title: phase
        ready:
          type: boolean
          title: ready
        reasons:
          type: array
          items:
            type: string
          title: reasons
          description: Why the partition is not ready.
        failure:
          type: string
          title: failure
          description: The error that stopped or halted the partition.
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: The latest batch that is durable and applied.
        batchTimestampMs:
          type:
            - integer
            - string
          title: batch_timestamp_ms
          format: int64
        replayFrom:
          type:
            - integer
            - string
          title: replay_from
          format: int64
          description: The oldest batch with effects that no checkpoint covers.
        log:
          title: log
          $ref: '#/components/schemas/cairn.v1.LogStatus'
        consensus:
          title: consensus
          $ref: '#/components/schemas/cairn.v1.ConsensusStatus'
        ledger:
          title: ledger
          $ref: '#/components/schemas/cairn.v1.LedgerStatus'
        restore:
          title: restore
          description: Absent unless the node has downloaded snapshots since it started.
          $ref: '#/components/schemas/cairn.v1.RestoreStatus'
        pendingOperations:
          type:
            - integer
            - string
          title: pending_operations
          format: int64
          description: The admitted operations that have no result yet.
        traffic:
          title: traffic
          $ref: '#/components/schemas/cairn.v1.TrafficStatus'
        stalledMs:
          type:
            - integer
            - string
          title: stalled_ms
          format: int64
          description: If the partition is not ready, the time since any such partition of the node advanced.
        hasRecentEquivocation:
          type: boolean
          title: has_recent_equivocation
          description: Whether the node has received conflicting proposals or votes in the last ten minutes.
        committeeFingerprint:
          type: string
          title: committee_fingerprint
          description: |-
            Identifies the committee of consensus.epoch. Nodes with equal epochs and different values follow different histories.
             It is empty if the node does not know that committee, and from earlier releases.
        recoveryCause:
          type: string
          title: recovery_cause
          description: |-
            The result of the recovery rule: "settled", or why the node waits or needs a resume statement, such as "no_intact_log"
             or "partition_refused". docs/internals/recovery.md lists the values. It is empty from earlier releases.
        logWriteUs:
          type:
            - integer
            - string
          title: log_write_us
          format: int64
          description: The typical time of a write to the log, with its fsync, in the last 8 seconds; 0 if unknown.
        computationUs:
          type:
            - integer
            - string
          title: computation_us
          format: int64
          description: Likewise, the time to execute, check and apply a batch of another leader.
        laggingMs:
          type:
            - integer
            - string
          title: lagging_ms
          format: int64
          description: How long the partition has been replaying, if it was ready before and has fallen behind.
      title: PartitionStatus
      additionalProperties: false
      description: PartitionStatus is the state of one partition on one node.
    cairn.v1.Payment:
      type: object
      properties:
        sender:
          type:
            - integer
            - string
          title: sender
          format: int64
        id:
          type: string
          title: id
        status:
          title: status
          description: |-
            The combined status of the listed legs. It is STATUS_SENT while any of them is neither
             credited nor refunded.
          $ref: '#/components/schemas/cairn.v1.Status'
        declineReason:
          type: string
          title: decline_reason
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
        legs:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.PaymentLeg'
          title: legs
        digest:
          type: string
          title: digest
          description: The operation's signed digest. A receipt for one leg has it only if that is a whole transfer without an idempotency key.
        kind:
          title: kind
          description: The legs of a capture or a closure are its payout. No other kind but a transfer has legs.
          $ref: '#/components/schemas/cairn.v1.OperationKind'
        firstId:
          type: string
          title: first_id
          description: 'With STATUS_REPEATED or the reason "key_conflict": the operation that has used the idempotency key.'
        hold:
          title: hold
          description: The hold that the operation created, captured or voided. Only a creation has more than its ID.
          $ref: '#/components/schemas/cairn.v1.Hold'
        hasOtherLegs:
          type: boolean
          title: has_other_legs
          description: Whether the operation has legs that the list omits.
      title: Payment
      additionalProperties: false
      description: Payment is what certified blocks show about one operation.
    cairn.v1.PaymentLeg:
      type: object
      properties:
        recipient:
          type:
            - integer
            - string
          title: recipient
          format: int64
        amount:
          type:
            - integer
            - string
          title: amount
          format: int64
        via:
          type:
            - integer
            - string
            - "null"
          title: via
          format: int64
        reference:
          type: string
          title: reference
          format: byte
        status:
          title: status
          $ref: '#/components/schemas/cairn.v1.Status'
        steps:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.PaymentStep'
          title: steps
          description: The blocks that have consumed the leg's money, in order.
        index:
          type: integer
          title: index
          description: The index of the leg in its transfer, from 0.
      title: PaymentLeg
      additionalProperties: false
      description: PaymentLeg is the progress of one leg of a transfer.
    cairn.v1.PaymentStep:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        kind:
          title: kind
          description: ENTRY_KIND_RECEIVED, FORWARDED, REFUND_SENT or REFUND_RECEIVED.
          $ref: '#/components/schemas/cairn.v1.EntryKind'
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
      title: PaymentStep
      additionalProperties: false
      description: PaymentStep is a block that consumed a leg's credit or refund.
    cairn.v1.Position:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
          description: The batch's timestamp in Unix milliseconds.
        validator:
          type: string
          title: validator
          description: The name of the validator or archive that answered.
        certificate:
          type: string
          title: certificate
          format: byte
          description: The batch's certificate in canonical encoding, if a proof was requested.
        ageMs:
          type:
            - integer
            - string
          title: age_ms
          format: int64
          description: The node's estimate of the time since the batch was certified.
        stale:
          type: boolean
          title: stale
          description: Whether the node answered only because of allow_stale.
      title: Position
      additionalProperties: false
      description: Position names the certified batch whose state a read shows.
    cairn.v1.ProvenChain:
      type: object
      properties:
        chain:
          title: chain
          $ref: '#/components/schemas/cairn.v1.Chain'
        proof:
          title: proof
          $ref: '#/components/schemas/cairn.v1.ChainProof'
      title: ProvenChain
      additionalProperties: false
      description: ProvenChain is a chain and, if the request asked for it, its proof.
    cairn.v1.QueuedMessage:
      type: object
      properties:
        message:
          title: message
          $ref: '#/components/schemas/cairn.v1.Message'
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
          description: The sender's block, or 0 in a refund for a chain that is not open.
      title: QueuedMessage
      additionalProperties: false
      description: QueuedMessage is a message whose sequence is its position in its stream.
    cairn.v1.Quota:
      type: object
      properties:
        recordBytes:
          type:
            - integer
            - string
          title: record_bytes
          format: int64
          description: The total size of the chain's records.
        unpaidBytesPerHour:
          type:
            - integer
            - string
          title: unpaid_bytes_per_hour
          format: int64
          description: The size of record writes and declined transfers, counting those above 2 KiB.
        placeholdersPerHour:
          type:
            - integer
            - string
          title: placeholders_per_hour
          format: int64
          description: The unopened chains that it pays, and the new publishers that it contacts.
        liveKeys:
          type:
            - integer
            - string
          title: live_keys
          format: int64
          description: 'From protocol version 4 on: the idempotency keys in use, and the total size of the open holds.'
        holdBytes:
          type:
            - integer
            - string
          title: hold_bytes
          format: int64
      title: Quota
      additionalProperties: false
      description: Quota limits what a chain can make every validator store without moving money.
    cairn.v1.ReadOptions:
      type: object
      properties:
        minBatchHeight:
          type:
            - integer
            - string
          title: min_batch_height
          format: int64
          description: |-
            The answer reflects at least this batch height of the partition. A node that
             is behind waits briefly, then fails with ERROR_REASON_NOT_READY.
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        includeProof:
          type: boolean
          title: include_proof
          description: Adds the certificate of the batch and, for a chain, a proof of its state.
        allowStale:
          type: boolean
          title: allow_stale
          description: Lets a node answer although it is cut off or behind. The position has the age.
      title: ReadOptions
      additionalProperties: false
      description: ReadOptions are common to all reads of current state.
    cairn.v1.Receipt:
      type: object
      properties:
        version:
          type: integer
          title: version
          description: 'The format version: 2 for one leg, with entries, or 1 for whole blocks.'
        networkId:
          type: string
          title: network_id
        sender:
          type:
            - integer
            - string
          title: sender
          format: int64
        id:
          type: string
          title: id
        blocks:
          type: array
          items:
            type: string
            format: byte
          title: blocks
          description: Block proofs in canonical encoding. They reveal every payment in their blocks.
        epochChanges:
          type: array
          items:
            type: string
            format: byte
          title: epoch_changes
          description: The committee changes up to the blocks' epochs, in canonical encoding.
        entries:
          type: array
          items:
            type: string
            format: byte
          title: entries
          description: 'Entry proofs in canonical encoding: the execution of the leg, then each step.'
      title: Receipt
      additionalProperties: false
      description: Receipt proves a Payment to anyone who has the trust root.
    cairn.v1.Record:
      type: object
      properties:
        key:
          type: string
          title: key
          format: byte
        value:
          type: string
          title: value
          format: byte
      title: Record
      additionalProperties: false
      description: Record is an owner-written name and value.
    cairn.v1.Reservation:
      type: object
      properties:
        id:
          type: string
          title: id
          description: Unique, and at most 64 bytes. Of two conflicting requests, the lower ID goes first.
        key:
          type: string
          title: key
          description: The key of the validator or archive.
        state:
          title: state
          $ref: '#/components/schemas/cairn.v1.ReservationState'
        remainingMs:
          type:
            - integer
            - string
          title: remaining_ms
          format: int64
          description: The time until the node forgets the reservation, at most 24 hours.
      title: Reservation
      additionalProperties: false
      description: Reservation announces the outage of one validator or archive.
    cairn.v1.ReservationState:
      type: string
      title: ReservationState
      enum:
        - RESERVATION_STATE_UNSPECIFIED
        - RESERVATION_STATE_REQUESTED
        - RESERVATION_STATE_GRANTED
        - RESERVATION_STATE_RELEASED
      description: ReservationState only ever increases on a node.
    cairn.v1.RestoreStatus:
      type: object
      properties:
        pivotBatchHeight:
          type:
            - integer
            - string
          title: pivot_batch_height
          format: int64
        totalBytes:
          type:
            - integer
            - string
          title: total_bytes
          format: int64
        doneBytes:
          type:
            - integer
            - string
          title: done_bytes
          format: int64
        downloadedBytes:
          type:
            - integer
            - string
          title: downloaded_bytes
          format: int64
          description: The verified bytes from peers since the node started.
        active:
          type: boolean
          title: active
        sourceCount:
          type: integer
          title: source_count
        etaMs:
          type:
            - integer
            - string
          title: eta_ms
          format: int64
          description: The remaining download time at the average rate so far; 0 if unknown.
        startTimeMs:
          type:
            - integer
            - string
          title: start_time_ms
          format: int64
        invalidItems:
          type: object
          title: invalid_items
          additionalProperties:
            type:
              - integer
              - string
            title: value
            format: int64
          description: The served items that failed verification, by the key of their source.
      title: RestoreStatus
      additionalProperties: false
      description: RestoreStatus is the progress of a snapshot download.
    cairn.v1.RestoreStatus.InvalidItemsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type:
            - integer
            - string
          title: value
          format: int64
      title: InvalidItemsEntry
      additionalProperties: false
    cairn.v1.Routing:
      type: string
      title: Routing
      enum:
        - ROUTING_UNSPECIFIED
        - ROUTING_VALIDATOR
        - ROUTING_LOCAL
        - ROUTING_HOST
      description: Routing limits the nodes to which a request may be forwarded.
    cairn.v1.StatementPeriod:
      type: object
      properties:
        toMs:
          type:
            - integer
            - string
          title: to_ms
          format: int64
        openingBalance:
          type:
            - integer
            - string
          title: opening_balance
          format: int64
      title: StatementPeriod
      additionalProperties: false
      description: StatementPeriod precedes the rows, and is repeated if the stream changes nodes.
    cairn.v1.StatementRow:
      type: object
      properties:
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
        kind:
          title: kind
          $ref: '#/components/schemas/cairn.v1.EntryKind'
        counterparty:
          type:
            - integer
            - string
          title: counterparty
          format: int64
          description: |-
            The original payer of money received, the final recipient of money sent, or
             the other chain of a refund.
        via:
          type:
            - integer
            - string
            - "null"
          title: via
          format: int64
        amount:
          type:
            - integer
            - string
          title: amount
          format: int64
        balance:
          type:
            - integer
            - string
          title: balance
          format: int64
          description: The balance after this row.
        operationId:
          type: string
          title: operation_id
        leg:
          type: integer
          title: leg
        reference:
          type: string
          title: reference
          format: byte
        relatedId:
          type: string
          title: related_id
          description: The hold that was captured or voided, or the operation that was repeated.
      title: StatementRow
      additionalProperties: false
      description: StatementRow is one change of a chain's balance, or an event.
    cairn.v1.Status:
      type: string
      title: Status
      enum:
        - STATUS_UNSPECIFIED
        - STATUS_SENT
        - STATUS_CREDITED
        - STATUS_DECLINED
        - STATUS_REFUNDED
        - STATUS_PARTIALLY_REFUNDED
        - STATUS_REPEATED
      description: Status is the progress of an operation or of one leg.
    cairn.v1.StoreReservationsRequest:
      type: object
      properties:
        reservations:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Reservation'
          title: reservations
      title: StoreReservationsRequest
      additionalProperties: false
    cairn.v1.StoreReservationsResponse:
      type: object
      properties:
        reservations:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Reservation'
          title: reservations
          description: Every reservation that the node now holds and that is not released.
      title: StoreReservationsResponse
      additionalProperties: false
    cairn.v1.StreamBatchesRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
        afterBatchHeight:
          type:
            - integer
            - string
          title: after_batch_height
          format: int64
          description: 'The cursor: the stream starts with the next batch. 0 is genesis.'
        lastBatchHeight:
          type:
            - integer
            - string
          title: last_batch_height
          format: int64
          description: If positive, the stream ends after this batch and waits for it if needed.
        follow:
          type: boolean
          title: follow
          description: |-
            Keeps the stream open for new batches. Without follow and last_batch_height,
             the stream ends at the height that the node had when the call arrived.
        encoding:
          title: encoding
          $ref: '#/components/schemas/cairn.v1.Encoding'
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        resumeToken:
          type: string
          title: resume_token
          description: The resume_token of a response, instead of after_batch_height.
        minBatchHeight:
          type:
            - integer
            - string
          title: min_batch_height
          format: int64
          description: As in ReadOptions.
      title: StreamBatchesRequest
      additionalProperties: false
    cairn.v1.StreamBatchesResponse:
      type: object
      properties:
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: The cursor at which to resume.
        batch:
          title: batch
          $ref: '#/components/schemas/cairn.v1.Batch'
        certificate:
          type: string
          title: certificate
          format: byte
        body:
          type: string
          title: body
          format: byte
        resumeToken:
          type: string
          title: resume_token
          description: batch_height with its network and partition. Store this to resume.
      title: StreamBatchesResponse
      additionalProperties: false
    cairn.v1.StreamPrefix:
      type: object
      properties:
        length:
          type:
            - integer
            - string
          title: length
          format: int64
        bytes:
          type:
            - integer
            - string
          title: bytes
          format: int64
        root:
          type: string
          title: root
      title: StreamPrefix
      additionalProperties: false
      description: StreamPrefix commits to the first messages of a stream.
    cairn.v1.StreamState:
      type: object
      properties:
        sent:
          title: sent
          description: Prefixes of the stream to the peer.
          $ref: '#/components/schemas/cairn.v1.StreamPrefix'
        acked:
          title: acked
          $ref: '#/components/schemas/cairn.v1.StreamPrefix'
        consumed:
          title: consumed
          description: The messages from the peer that are in blocks or in the inbox.
          $ref: '#/components/schemas/cairn.v1.StreamPrefix'
      title: StreamState
      additionalProperties: false
      description: StreamState describes the streams between a partition and one peer.
    cairn.v1.StreamStatementRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        fromMs:
          type:
            - integer
            - string
          title: from_ms
          format: int64
          description: |-
            The period includes from_ms and excludes to_ms. A to_ms of 0 means now. The call
             waits for the period to end, and fails if that is more than 5 s away.
        toMs:
          type:
            - integer
            - string
          title: to_ms
          format: int64
        skipRows:
          type:
            - integer
            - string
          title: skip_rows
          format: int64
          description: To resume on any node, pass the number of rows received and the to_ms returned.
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        includeEvents:
          type: boolean
          title: include_events
          description: Adds the rows of controls, holds and repeats, which change no balance.
        reference:
          type: string
          title: reference
          format: byte
          description: If it is not empty, the statement has only the rows with exactly this reference.
      title: StreamStatementRequest
      additionalProperties: false
    cairn.v1.StreamStatementResponse:
      type: object
      properties:
        period:
          title: period
          $ref: '#/components/schemas/cairn.v1.StatementPeriod'
        rows:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.StatementRow'
          title: rows
      title: StreamStatementResponse
      additionalProperties: false
      description: StreamStatementResponse may be empty, to show that a long search is running.
    cairn.v1.Submission:
      type: object
      properties:
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
          description: Chosen by the caller and repeated in the result.
        operation:
          title: operation
          description: Exactly one of operation and encoded_operation is set.
          $ref: '#/components/schemas/cairn.v1.Operation'
        encodedOperation:
          type: string
          title: encoded_operation
          format: byte
          description: The signed operation in canonical encoding.
        wait:
          title: wait
          $ref: '#/components/schemas/cairn.v1.Wait'
        skipRecipientCheck:
          type: boolean
          title: skip_recipient_check
          description: Skips the check that recipients exist. An unknown recipient then refunds.
        includePayout:
          type: boolean
          title: include_payout
          description: Asks for SubmitResult.payout. WAIT_CREDITED implies it.
      title: Submission
      additionalProperties: false
      description: Submission is one operation with its options.
    cairn.v1.SubmitRequest:
      type: object
      properties:
        submissions:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Submission'
          title: submissions
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        includeProofs:
          type: boolean
          title: include_proofs
          description: |-
            Adds block proofs to the results, up to 16 MiB in all. GetBlock returns the
             others.
      title: SubmitRequest
      additionalProperties: false
    cairn.v1.SubmitResponse:
      type: object
      properties:
        results:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.SubmitResult'
          title: results
          description: In the order of the submissions.
      title: SubmitResponse
      additionalProperties: false
    cairn.v1.SubmitResult:
      type: object
      properties:
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
        status:
          title: status
          $ref: '#/components/schemas/cairn.v1.Status'
        error:
          title: error
          description: |-
            Set if the requested wait did not complete. The status is then unspecified,
             or STATUS_SENT if only the wait for credits failed.
          $ref: '#/components/schemas/cairn.v1.Error'
        declineReason:
          type: string
          title: decline_reason
        blockHeight:
          type:
            - integer
            - string
          title: block_height
          format: int64
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
        retryHint:
          type: boolean
          title: retry_hint
          description: |-
            The value for CreditQuery.retry: the outcome may be old. It does not identify the
             first submission, because it is false for all that arrive before the execution.
        proof:
          type: string
          title: proof
          format: byte
          description: The proof of the operation's block in canonical encoding.
        credits:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.CreditResult'
          title: credits
          description: 'With WAIT_CREDITED: one result for each leg, in order.'
        firstId:
          type: string
          title: first_id
          description: |-
            Set if an earlier operation has used the idempotency key: its ID. This one then had no effect. With other
             fields, it is declined with "key_conflict". Otherwise status and credits are those of the earlier operation.
        payout:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Leg'
          title: payout
          description: What a capture or a closure has paid, if that was requested. Its credits have the operation's own ID.
      title: SubmitResult
      additionalProperties: false
      description: SubmitResult answers one Submission.
    cairn.v1.SubmitStreamRequest:
      type: object
      properties:
        submissions:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Submission'
          title: submissions
        creditQueries:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.CreditQuery'
          title: credit_queries
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        monitoredPartition:
          type:
            - integer
            - "null"
          title: monitored_partition
          description: Selects the partition that idle_ms describes, and is answered immediately.
      title: SubmitStreamRequest
      additionalProperties: false
    cairn.v1.SubmitStreamResponse:
      type: object
      properties:
        results:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.SubmitResult'
          title: results
        credits:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.CreditResult'
          title: credits
        idleMs:
          type: integer
          title: idle_ms
          description: |-
            The time since the node applied a batch of the monitored partition. A high
             value shows that the node is cut off or that there is no quorum.
        notServing:
          type: boolean
          title: not_serving
          description: |-
            Whether the node hosts the monitored partition but is restoring, stale or
             stopped, or this response refuses a stopped chain. Another node may do better.
        lagMs:
          type: integer
          title: lag_ms
          description: The certified time from the node's latest applied batch to the latest that it knows of.
      title: SubmitStreamResponse
      additionalProperties: false
      description: |-
        SubmitStreamResponse carries results in the order of their completion. While
         results are outstanding, the node sends one at least every 100 ms.
    cairn.v1.SubscriptionPolicy:
      type: string
      title: SubscriptionPolicy
      enum:
        - SUBSCRIPTION_POLICY_UNSPECIFIED
        - SUBSCRIPTION_POLICY_OPEN
        - SUBSCRIPTION_POLICY_APPROVED
      description: SubscriptionPolicy says which chains may subscribe to a publisher.
    cairn.v1.TimingRecords:
      type: object
      properties:
        timeUs:
          type:
            - integer
            - string
          title: time_us
          format: int64
          description: The clock of all times in this message, in Unix microseconds.
        batches:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.BatchTiming'
          title: batches
        hostCounters:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.HostCounters'
          title: host_counters
      title: TimingRecords
      additionalProperties: false
      description: |-
        TimingRecords is what "cairn bench" needs to show where the time goes. A node retains
         2,048 batches per partition and about a minute of counters, and returns the oldest first.
    cairn.v1.TrafficStatus:
      type: object
      properties:
        credits:
          type:
            - integer
            - string
          title: credits
          format: int64
        latencyBoundsMs:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: latency_bounds_ms
          description: The inclusive upper bounds of the buckets of latency_counts.
        latencyCounts:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: latency_counts
          description: |-
            The credits by time since the timestamp in their operation ID. The last
             bucket has no upper bound.
        lateShare:
          type: number
          title: late_share
          format: double
          description: The part of the credits, from 0 to 1, that took more than 1 s in most of the last 8 seconds.
      title: TrafficStatus
      additionalProperties: false
      description: TrafficStatus counts the payments that a node has seen credited since it started.
    cairn.v1.UnavailableChain:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        state:
          type: string
          title: state
        cause:
          type: string
          title: cause
      title: UnavailableChain
      additionalProperties: false
      description: UnavailableChain is a chain that the node neither serves nor signs for.
    cairn.v1.Wait:
      type: string
      title: Wait
      enum:
        - WAIT_UNSPECIFIED
        - WAIT_SENT
        - WAIT_CREDITED
      description: Wait selects when a submission is answered.
    cairn.v1.WaitCreditsRequest:
      type: object
      properties:
        queries:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.CreditQuery'
          title: queries
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
      title: WaitCreditsRequest
      additionalProperties: false
    cairn.v1.WaitCreditsResponse:
      type: object
      properties:
        results:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.CreditResult'
          title: results
          description: In the order of the queries.
      title: WaitCreditsResponse
      additionalProperties: false
    cairn.v1.WatchChainRequest:
      type: object
      properties:
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
        afterBatchHeight:
          type:
            - integer
            - string
          title: after_batch_height
          format: int64
          description: 'The cursor: the stream starts with the chain''s first block in a later batch.'
        follow:
          type: boolean
          title: follow
          description: Keeps the stream open for new blocks.
        encoding:
          title: encoding
          $ref: '#/components/schemas/cairn.v1.Encoding'
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        resumeToken:
          type: string
          title: resume_token
          description: The resume_token of a response, instead of after_batch_height.
        minBatchHeight:
          type:
            - integer
            - string
          title: min_batch_height
          format: int64
          description: As in ReadOptions.
        fromMs:
          type:
            - integer
            - string
          title: from_ms
          format: int64
          description: |-
            If positive and the cursor is 0, the node may omit the blocks that precede
             the chain's last block before this time.
        allowStale:
          type: boolean
          title: allow_stale
          description: As in ReadOptions. It has no effect with follow.
      title: WatchChainRequest
      additionalProperties: false
    cairn.v1.WatchChainResponse:
      type: object
      properties:
        batchHeight:
          type:
            - integer
            - string
          title: batch_height
          format: int64
          description: The cursor at which to resume.
        timestampMs:
          type:
            - integer
            - string
          title: timestamp_ms
          format: int64
        blocks:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.Block'
          title: blocks
        proofs:
          type: array
          items:
            type: string
            format: byte
          title: proofs
          description: The same blocks as block proofs in canonical encoding.
        resumeToken:
          type: string
          title: resume_token
          description: batch_height with its network and chain. Store this to resume.
        chain:
          type:
            - integer
            - string
          title: chain
          format: int64
      title: WatchChainResponse
      additionalProperties: false
      description: |-
        WatchChainResponse holds all of the chain's blocks in one batch. A response
         without blocks only advances the cursor; one is sent about every second.
    cairn.v1.WatchChainsRequest:
      type: object
      properties:
        partition:
          type: integer
          title: partition
          description: The partition of every cursor's chain.
        cursors:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.ChainCursor'
          title: cursors
          description: 1 to 10,000, each for another chain.
        follow:
          type: boolean
          title: follow
          description: Keeps the stream open for new blocks.
        encoding:
          title: encoding
          $ref: '#/components/schemas/cairn.v1.Encoding'
        routing:
          title: routing
          $ref: '#/components/schemas/cairn.v1.Routing'
        minBatchHeight:
          type:
            - integer
            - string
          title: min_batch_height
          format: int64
          description: As in ReadOptions.
      title: WatchChainsRequest
      additionalProperties: false
    cairn.v1.WatchChainsResponse:
      type: object
      properties:
        updates:
          type: array
          items:
            $ref: '#/components/schemas/cairn.v1.WatchChainResponse'
          title: updates
      title: WatchChainsResponse
      additionalProperties: false
      description: |-
        WatchChainsResponse holds updates from one batch, each with blocks. An idle
         stream gets a response without updates about every second.
    connect-protocol-version:
      type: number
      title: Connect-Protocol-Version
      enum:
        - 1
      description: Define the version of the Connect protocol
      const: 1
    connect-timeout-header:
      type: number
      title: Connect-Timeout-Ms
      description: Define the timeout, in ms
    connect.error:
      type: object
      properties:
        code:
          type: string
          examples:
            - not_found
          enum:
            - canceled
            - unknown
            - invalid_argument
            - deadline_exceeded
            - not_found
            - already_exists
            - permission_denied
            - resource_exhausted
            - failed_precondition
            - aborted
            - out_of_range
            - unimplemented
            - internal
            - unavailable
            - data_loss
            - unauthenticated
          description: The status code, which should be an enum value of [google.rpc.Code][google.rpc.Code].
        message:
          type: string
          description: A developer-facing error message, which should be in English. Any user-facing error message should be localized and sent in the [google.rpc.Status.details][google.rpc.Status.details] field, or localized by the client.
        details:
          type: array
          items:
            $ref: '#/components/schemas/connect.error_details.Any'
          description: A list of messages that carry the error details. There is no limit on the number of messages.
      title: Connect Error
      additionalProperties: true
      description: 'Error type returned by Connect: https://connectrpc.com/docs/go/errors/#http-representation'
    connect.error_details.Any:
      type: object
      properties:
        type:
          type: string
          description: 'A URL that acts as a globally unique identifier for the type of the serialized message. For example: `type.googleapis.com/google.rpc.ErrorInfo`. This is used to determine the schema of the data in the `value` field and is the discriminator for the `debug` field.'
        value:
          type: string
          format: binary
          description: The Protobuf message, serialized as bytes and base64-encoded. The specific message type is identified by the `type` field.
        debug:
          oneOf:
            - type: object
              title: Any
              additionalProperties: true
              description: Detailed error information.
          discriminator:
            propertyName: type
          title: Debug
          description: Deserialized error detail payload. The 'type' field indicates the schema. This field is for easier debugging and should not be relied upon for application logic.
      additionalProperties: true
      description: Contains an arbitrary serialized message along with a @type that describes the type of the serialized message, with an additional debug field for ConnectRPC error details.
security: []
tags:
  - name: cairn.v1.CairnService
    description: |-
      CairnService is the client API. Every node serves all of it, and forwards a request
       to its validator's host of the partition. If that cannot answer, the Error names other nodes.
