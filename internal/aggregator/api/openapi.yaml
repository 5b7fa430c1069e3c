openapi: 3.0.3
info:
  title: Quorvet
  version: "1"
  description: |
    Served by every aggregator. A 503 means "ask another": nothing was changed.
    A 504 means that a change may or may not have been committed.
    A list gives `next` while more follows; pass it back as `cursor`.
    An answer to a valid token lists the addresses that serve this API in `Quorvet-Replicas`, separated by commas.
  license: {name: Apache-2.0}
security: [{token: []}]
tags:
  - {name: reader, description: Needs any token.}
  - {name: responder, description: "Needs a responder's, an editor's or an operator's token."}
  - {name: editor, description: Needs an editor's or an operator's token.}
  - {name: operator, description: Needs an operator's token.}
  - {name: collector, description: "Needs a collector's TLS certificate, and no token."}
  - {name: public, description: Needs nothing.}

paths:
  /v1/windows/latest:
    get:
      operationId: latestWindow
      tags: [reader]
      summary: The last decided window. It never goes backwards.
      parameters:
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Window'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}:
    get:
      operationId: window
      tags: [reader]
      summary: One window, the same bytes from every replica.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Window'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/set:
    get:
      operationId: set
      tags: [reader]
      summary: A window's alerts, from their first commit. The same bytes from every replica.
      parameters:
        - {name: number, in: path, required: true, schema: {type: string}, description: "The window's number, or latest."}
        - {$ref: '#/components/parameters/wait'}
        - {name: parts, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1}, description: "How many parts to split a large compact set into."}
        - {name: part, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "Which of them to send."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Set'}}, application/vnd.quorvet.set: {schema: {$ref: '#/components/schemas/CompactSet'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/summary:
    get:
      operationId: summary
      tags: [reader]
      summary: A window's label and digest, without its alerts.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Summary'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/undecided:
    get:
      operationId: undecidedLines
      tags: [reader]
      summary: The lines that absent reports could have made clear faults.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BlindLines'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/late:
    get:
      operationId: lateAlerts
      tags: [reader]
      summary: The undecided lines that late reports made alerts, or all alerts of a window that was deferred without a set.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
        - {name: pass, in: query, schema: {type: boolean, default: false}, description: "Do not wait for a missed window. Its 404 has the field backlog."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Late'}}}
        '404': {description: "Not final yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/late/so-far:
    get:
      operationId: lateAlertsSoFar
      tags: [reader]
      summary: What the late list has so far. It only grows.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
        - {name: after, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "The wait ends once there are more alerts than this, or the list is final."}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/LateSoFar'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/late/addendum:
    get:
      operationId: lateAddendum
      tags: [reader]
      summary: The late alerts that came after an incomplete list had ended. They only grow.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
        - {name: after, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "The wait ends once there are more alerts than this, or no more can come."}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/LateSoFar'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/names/{page}:
    get:
      operationId: names
      tags: [reader]
      summary: The names that compact sets refer to by number, 262,144 to a page. A shorter page is the last.
      parameters:
        - {name: page, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NamePage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/blind:
    get:
      operationId: blindLines
      tags: [reader]
      summary: A window's blind lines.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BlindLines'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/off:
    get:
      operationId: offLines
      tags: [reader]
      summary: The lines that most of their committee call off.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BlindLines'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/places:
    get:
      operationId: placeAlerts
      tags: [reader]
      summary: The window's alerts on whole ports and nodes.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/wait'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/PlaceAlerts'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/alerts:
    get:
      operationId: searchAlerts
      tags: [reader]
      summary: A window's alerts, a page at a time.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {name: search, in: query, schema: {type: string}, description: "Part of a line's name, in any case."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/AlertPage'}}}
        '404': {description: "Not decided yet, on any replica.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '410': {description: "Before the first window, expired, or lost in a restore.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows/{number}/lines:
    get:
      operationId: searchLines
      tags: [reader]
      summary: A window's late alerts so far, alerts, undecided lines and blind lines, in that order and each line once.
      parameters:
        - {$ref: '#/components/parameters/number'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {name: list, in: query, schema: {type: string, enum: [alerts, late, undecided, blind, "off"]}, description: "Only the lines on that list. Late alerts are undecided too, and undecided lines are blind."}
        - {name: search, in: query, schema: {type: string}, description: "Part of a line's name, or of its present place, address or labels, in any case."}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/WindowLines'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/windows:
    get:
      operationId: summaries
      tags: [reader]
      summary: Windows without their alerts, newest first.
      parameters:
        - {name: late, in: query, schema: {type: boolean}, description: "Give each window that has late alerts their number so far, as late_alerts."}
        - {$ref: '#/components/parameters/from'}
        - {$ref: '#/components/parameters/to'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/SummaryPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/chain:
    get:
      operationId: walkChain
      tags: [reader]
      summary: Check this replica's own records. It may stop before `through`.
      parameters:
        - {name: from, in: query, schema: {type: integer, format: int64}, description: "The first window."}
        - {name: through, in: query, schema: {type: integer, format: int64}, description: "The last window."}
        - {name: contents, in: query, schema: {type: boolean}, description: "Recompute each digest too."}
        - {name: late, in: query, schema: {type: boolean}, description: "Walk the late lists instead."}
        - {name: addenda, in: query, schema: {type: boolean}, description: "Walk the addenda instead, as far as all are final."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ChainSpan'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/network:
    get:
      operationId: network
      tags: [reader]
      summary: The regions, a region's nodes or a node's ports in the latest window, with the most lines in trouble first.
      parameters:
        - {name: region, in: query, description: "List its nodes. - stands for the lines that have no region.", schema: {type: string}}
        - {name: node, in: query, description: "List its ports. The region is needed too if several have a node of this name.", schema: {type: string}}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Glance'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/report:
    get:
      operationId: timeReport
      tags: [reader]
      summary: The healthy, faulty, unmeasured and silenced time of places or lines, with the most faulty time first.
      description: "By default the period ends with the latest window, and lasts a day. JSON has only the first `limit` rows. With `format=csv` or `Accept: text/csv`, all come in one stream."
      parameters:
        - {$ref: '#/components/parameters/from'}
        - {$ref: '#/components/parameters/to'}
        - {name: by, in: query, schema: {type: string, enum: [region, node, port, line]}, description: "What has a row. By default, the level below the place that is named."}
        - {name: region, in: query, schema: {type: string}, description: "Only the time that lines spent there. Here and below, - stands for a level that they lack."}
        - {name: node, in: query, schema: {type: string}}
        - {name: port, in: query, schema: {type: string}}
        - {name: line, in: query, schema: {type: string}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/ReportTop'}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents:
    get:
      operationId: incidents
      tags: [reader]
      summary: Incidents, newest first. With `from` or `to`, those that were live in that time.
      parameters:
        - {name: state, in: query, schema: {type: string}, description: "A list, with commas, of live, open, recovering, resolved and merged. By default, all."}
        - {name: kind, in: query, schema: {type: string, enum: [fault, blind, power, degraded, outage]}, description: "What opened it."}
        - {name: cause, in: query, schema: {type: string, enum: [power, signal, hangup]}, description: "What its lines have lost."}
        - {name: severity, in: query, schema: {type: string, enum: [warning, critical]}, description: "Its severity."}
        - {name: search, in: query, schema: {type: string}, description: "An id, a line's whole name, or else part of a title, metric, note or operator's name, or of the name, place, address or labels of a line that it has affected."}
        - {name: region, in: query, schema: {type: string}, description: "The region of a line that it has affected, or - for none."}
        - {name: node, in: query, schema: {type: string}, description: "The node of a line that it has affected, or - for none."}
        - {name: port, in: query, schema: {type: string}, description: "The port of a line that it has affected, or - for none."}
        - {name: line, in: query, schema: {type: string}, description: "A line that it has ever affected."}
        - {name: order, in: query, schema: {type: string, enum: [newest, worst]}, description: "With worst: open ones first, then critical ones, then by the lines affected now."}
        - {$ref: '#/components/parameters/from'}
        - {$ref: '#/components/parameters/to'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/IncidentPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}:
    get:
      operationId: incident
      tags: [reader]
      summary: One incident.
      parameters:
        - {$ref: '#/components/parameters/id'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Incident'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}/lines:
    get:
      operationId: incidentLines
      tags: [reader]
      summary: Every line that it has affected.
      parameters:
        - {$ref: '#/components/parameters/id'}
        - {name: affected, in: query, description: Only the lines that it affects now., schema: {type: boolean}}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/IncidentLinePage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}/places:
    get:
      operationId: incidentPlaces
      tags: [reader]
      summary: Its lines, counted by region, node or port, with the most affected first.
      parameters:
        - {$ref: '#/components/parameters/id'}
        - {name: by, in: query, description: "By default node, or port if one node holds the incident.", schema: {type: string, enum: [region, node, port]}}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/IncidentPlacePage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}/events:
    get:
      operationId: incidentEvents
      tags: [reader]
      summary: Its history, newest first.
      parameters:
        - {$ref: '#/components/parameters/id'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/EventPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}/evidence:
    get:
      operationId: incidentEvidence
      tags: [reader]
      summary: What the collectors said of its strongest lines as it opened or last relapsed.
      parameters:
        - {$ref: '#/components/parameters/id'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/EvidencePage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}/acknowledge:
    post:
      operationId: acknowledge
      tags: [responder]
      summary: Take an incident. The first acknowledgement stands, until the incident escalates, widens, reopens or outlasts a silence.
      parameters:
        - {$ref: '#/components/parameters/id'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Incident'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/incidents/{id}/notes:
    post:
      operationId: addNote
      tags: [responder]
      summary: Add a note. Without a key, it is a repeat if its author's last note on the incident has the same words, and is under 5 minutes old.
      parameters:
        - {$ref: '#/components/parameters/key'}
        - {$ref: '#/components/parameters/id'}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [text], properties: {text: {type: string, maxLength: 4096}}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Incident'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/events:
    get:
      operationId: events
      tags: [reader]
      summary: Events, oldest first. A caller that accepts text/event-stream gets a stream.
      parameters:
        - {name: after, in: query, schema: {type: integer, format: int64}, description: "The last seq seen. By default, begin with the oldest kept."}
        - {name: Last-Event-ID, in: header, schema: {type: integer, format: int64}, description: Overrides after.}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/wait'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/EventRun'}}, text/event-stream: {schema: {type: string}}}
        '410': {description: "Events after that one have expired.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/activity:
    get:
      operationId: activity
      tags: [reader]
      summary: The events that people caused, newest first.
      parameters:
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/EventPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/silences:
    get:
      operationId: silences
      tags: [reader]
      summary: Pending and active silences, newest first.
      parameters:
        - {name: all, in: query, schema: {type: boolean}, description: "Include those that are over."}
        - {name: past, in: query, schema: {type: boolean}, description: "Only those that are over."}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/SilencePage'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: addSilence
      tags: [responder]
      summary: Start or schedule a silence. Without a key, the same request gets the same silence until that is over, and may prolong it.
      description: A repeat with `seconds` and no `from` prolongs it, if that moves its end by over 5 minutes or a twentieth of its length.
      parameters:
        - {$ref: '#/components/parameters/key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SilenceRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Silence'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/silences/{id}/lift:
    post:
      operationId: liftSilence
      tags: [responder]
      summary: End a silence early.
      parameters:
        - {$ref: '#/components/parameters/id'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Silence'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/inventory:
    get:
      operationId: inventory
      tags: [reader]
      summary: The lines that are not retired, as of the latest edit. A page may be empty and still have `next`.
      description: "With `format=csv` or `Accept: text/csv`, all that match come in one stream, which `apply` reads."
      parameters:
        - {name: line, in: query, schema: {type: string}}
        - {name: region, in: query, schema: {type: string}}
        - {name: node, in: query, schema: {type: string}}
        - {name: port, in: query, schema: {type: string}}
        - {name: address, in: query, schema: {type: string}, description: "IP:PORT, or an IP with any port."}
        - {name: label, in: query, schema: {type: array, items: {type: string}}, description: "NAME=VALUE, in any case."}
        - {name: search, in: query, schema: {type: string}, description: "Part of a line's name, or of its present place, address or labels, in any case, or a label as NAME=VALUE. In JSON, exact matches come first."}
        - {name: retired, in: query, schema: {type: boolean}, description: "Retired lines too. Not with CSV."}
        - {name: faulty, in: query, schema: {type: boolean}, description: "Only lines that have alerted, and have not been well for 32 windows since."}
        - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/InventoryPage'}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Refusal'}
    patch:
      operationId: editInventory
      tags: [editor]
      summary: Add, change and retire lines, all or none. It is safe to repeat. A 400 names the first wrong row. A new line whose label `former_name` names one that the edit retires gets what its row leaves out from that one.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/InventoryEdit'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/InventoryResult'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/history/moves:
    get:
      operationId: moves
      tags: [reader]
      summary: When a line was moved, or its place renamed, newest first.
      parameters:
        - {name: line, in: query, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MovePage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/history:
    get:
      operationId: history
      tags: [reader]
      summary: When a line was alerting, blind or not watched, newest first. A page may be empty and still have `next`.
      parameters:
        - {$ref: '#/components/parameters/line'}
        - {$ref: '#/components/parameters/from'}
        - {$ref: '#/components/parameters/to'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/History'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/graph:
    get:
      operationId: graph
      tags: [reader]
      summary: A line's metrics over the last day, or the mean of a port's or a node's, as the median of its collectors, who are asked now.
      parameters:
        - {name: line, in: query, schema: {type: string}, description: "The line's name. Give this, or a node or a port."}
        - {name: region, in: query, schema: {type: string}}
        - {name: node, in: query, schema: {type: string}}
        - {name: port, in: query, schema: {type: string}}
        - {$ref: '#/components/parameters/stale'}
        - {name: metric, in: query, schema: {type: string}, description: "Only the metrics whose names contain this. At most 200 bytes."}
        - {name: minutes, in: query, schema: {type: integer, format: int64}, description: "Only the last so many. By default, the whole day."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Graph'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/evidence:
    get:
      operationId: evidence
      tags: [reader]
      summary: What each of a line's collectors said in a window.
      parameters:
        - {$ref: '#/components/parameters/line'}
        - {$ref: '#/components/parameters/stale'}
        - {name: window, in: query, schema: {type: integer, format: int64}, description: "By default, the latest."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Evidence'}}}
        '410': {description: "The reports are no longer held, and no reason is kept.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/collectors:
    get:
      operationId: collectors
      tags: [operator]
      summary: The enrolled collectors, the most troubled first, with counts by state and version.
      description: "With `format=csv` or `Accept: text/csv`, all come in one stream, and a header `Quorvet-Unasked` names each aggregator that did not answer."
      parameters:
        - {name: state, in: query, schema: {$ref: '#/components/schemas/CollectorState'}}
        - {name: region, in: query, schema: {type: string}}
        - {name: version, in: query, schema: {type: string}}
        - {name: config, in: query, schema: {type: string}}
        - {name: search, in: query, schema: {type: string}, description: "Part of a name, in any case."}
        - {name: all, in: query, schema: {type: boolean}, description: "Give all in one answer, with no pages."}
        - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content:
            application/json: {schema: {$ref: '#/components/schemas/Fleet'}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/metric-configs:
    get:
      operationId: metricConfigs
      tags: [operator]
      summary: The metric configs that are set, the fleet's first.
      parameters:
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MetricConfigs'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: setMetricConfig
      tags: [operator]
      summary: Replace the metric config of the fleet, or of a region's lines.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/MetricConfigRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MetricConfig'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/policy:
    get:
      operationId: policy
      tags: [reader]
      summary: The rules for pages and tickets.
      parameters:
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: setPolicy
      tags: [operator]
      summary: Replace them. An empty text removes them.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PolicyRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/relays:
    get:
      operationId: relays
      tags: [reader]
      summary: The relays, and the nodes that they feed.
      parameters:
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Relays'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: setRelays
      tags: [operator]
      summary: Replace them. A node may have one relay, or three.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RelaysRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Relays'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/suspects:
    get:
      operationId: suspects
      tags: [operator]
      summary: The collectors that depart from their committees, worst first.
      parameters:
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/SuspectPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/quarantine:
    get:
      operationId: quarantined
      tags: [operator]
      summary: The collectors in quarantine.
      parameters:
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/QuarantinedPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: quarantine
      tags: [operator]
      summary: Make collectors' reports count as missing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/QuarantineRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/QuarantineResult'}}}
        '409': {description: "It would blind more lines than accept_blind_lines.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/release:
    post:
      operationId: release
      tags: [operator]
      summary: End the quarantine of collectors.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [collectors], properties: {collectors: {type: array, items: {type: string}}}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/QuarantineResult'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/changes:
    get:
      operationId: progress
      tags: [operator]
      summary: How far the changes under way have come.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ChangeProgress'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: change
      tags: [operator]
      summary: Plan a change to lines, collectors or placement, and start it unless it is a dry run.
      description: "The body may be 256 MiB, or 1 GiB if it has a `Content-Length`. Its files may each be 2 GiB once unzipped."
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ChangeRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ChangePlan'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/changes/{epoch}:
    get:
      operationId: stagedChange
      tags: [operator]
      summary: Why an epoch was staged, whether or not it took effect.
      description: "A restore skips numbers. The 404 for one of those has the first later epoch, if there is one, in `next`."
      parameters: [{name: epoch, in: path, required: true, schema: {type: integer, format: int64}}]
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/StagedChange'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/committees:
    get:
      operationId: committees
      tags: [operator]
      summary: Who sits on each committee that has lines.
      parameters: [{$ref: '#/components/parameters/limit'}, {$ref: '#/components/parameters/cursor'}]
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Committees'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/revocations:
    post:
      operationId: revoke
      tags: [operator]
      summary: Refuse a collector's certificates, or a name's tokens of every role, for good.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Revocation'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/renewals:
    post:
      operationId: finishRenewal
      tags: [operator]
      summary: Refuse, for good, some nodes' certificates from before those given. Safe to repeat.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Renewal'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/aggregators:
    post:
      operationId: changeMembers
      tags: [operator]
      summary: Add, promote or remove an aggregator, or set its site. Safe to repeat.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Membership'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/position:
    get:
      operationId: position
      tags: [responder]
      summary: The present position in the log. Send it with a change as the header Quorvet-Position, and the change gets 412 if a newer one has overtaken it.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object, required: [position], properties: {position: {type: string}}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/retention:
    get:
      operationId: retention
      tags: [operator]
      summary: How many windows are kept.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: retain
      tags: [operator]
      summary: Set how many windows are kept. Older ones are gone for good.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/backup:
    get:
      operationId: backup
      tags: [operator]
      summary: The cluster's whole state. With ?stale=true it needs no majority.
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/status:
    get:
      operationId: status
      tags: [reader]
      summary: This aggregator's view of the cluster. It answers while recovering too.
      description: One that has run for 10 minutes without reaching most voters gives 503, and names those that do not answer.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/me:
    get:
      operationId: me
      tags: [reader]
      summary: The token's name and role.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Identity'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/sign-on:
    get:
      operationId: beginSignIn
      tags: [public]
      summary: Whether sign-on is set up, and where to sign in.
      security: []
      parameters:
        - {name: challenge, in: query, schema: {type: string}, description: "The S256 challenge of a new verifier, as in RFC 7636."}
        - {name: console, in: query, schema: {type: string}, description: "Where the provider sends the browser back. By default this aggregator's, or else the first."}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/SignOn'}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: signIn
      tags: [public]
      summary: Open a session with the provider's code. A 403 says why not. A 424 says that the provider failed after it took the code, so start again.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SignIn'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Session'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/sign-out:
    post:
      operationId: signOut
      tags: [reader]
      summary: End the caller's own session.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/sessions:
    get:
      operationId: sessions
      tags: [operator]
      summary: The open sessions, newest first.
      parameters:
        - {$ref: '#/components/parameters/limit'}
        - {$ref: '#/components/parameters/cursor'}
        - {$ref: '#/components/parameters/stale'}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/SessionPage'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/sessions/end:
    post:
      operationId: endSessions
      tags: [operator]
      summary: End one person's sessions, or everybody's.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SessionsEnd'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/vouch:
    post:
      operationId: vouch
      tags: [operator]
      summary: Let this recovering aggregator, and the voters that answer it, recover without the rest.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/accept:
    post:
      operationId: accept
      tags: [operator]
      summary: Make a lasting, harmless change in some lines their new normal.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lines]
              properties:
                lines: {type: array, maxItems: 20000, items: {type: string}}
                reason: {type: string}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/openapi.yaml:
    get:
      operationId: openAPI
      tags: [public]
      summary: This file.
      security: []
      responses:
        '200':
          description: OK
          content: {application/yaml: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/assignment:
    get:
      operationId: assignment
      tags: [collector]
      summary: The caller's lines, and where to report.
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Assignment'}}}
        default: {$ref: '#/components/responses/Refusal'}
  /v1/reports:
    post:
      operationId: report
      tags: [collector]
      summary: Report on one window. The first report stands.
      description: |
        Each collector has these limits on each aggregator:

        - A report may be 4 KiB, plus each line's name and 40 bytes, plus 256 bytes a reason (413).
        - Its body has 10 s to arrive (408). Its window may start 2 s ahead (425).
        - 16 requests at once, of which one may be a report of over 8 KiB (429).
        - 4 large or 64 small requests a window, in bursts of four times that (429). An assignment is large. A large report counts as small if it is new or overdue.
        - Its reports on windows that are past their deadlines may hold 256 KiB, or 16 reports if that is more, or its share of 32 MiB if that is less (429). The oldest window always gets in.
        - A fifth connection closes the oldest. One that is silent for 2 minutes is closed.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Report'}}}
      responses:
        '202':
          description: Taken
          content: {application/json: {schema: {type: object, properties: {window: {type: integer, format: int64}, decided: {type: integer, format: int64}, revision: {type: integer, format: int64, description: That of the assignment.}}}}}
        '409': {description: "The window's late alerts are final, or it is too old, or it was already reported otherwise.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '413': {description: "Larger than any report on the caller's lines.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '422': {description: "A bad p-value, a line that is not the caller's, or an old epoch.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '425': {description: "The window or the epoch has not started here. Send it again.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        '429': {description: "Over the caller's allowance. Send it again.", content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
        default: {$ref: '#/components/responses/Refusal'}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Refusal: {description: The reason., content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}}
  parameters:
    number: {name: number, in: path, required: true, schema: {type: integer, format: int64}, description: "The window's start in Unix milliseconds, divided by its length."}
    id: {name: id, in: path, required: true, schema: {type: integer, format: int64}}
    key: {name: Idempotency-Key, in: header, schema: {type: string}, description: "Any text that is unique to this request, which then takes effect once."}
    line: {name: line, in: query, required: true, schema: {type: string}, description: "The line's name."}
    wait: {name: wait, in: query, schema: {type: string}, description: "How long to wait for it, such as 20s; 60s at most."}
    cursor: {name: cursor, in: query, schema: {type: string}, description: "The next of the page before."}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}, description: "The most items on a page."}
    from: {name: from, in: query, schema: {type: string, format: date-time}, description: "The start of a period."}
    to: {name: to, in: query, schema: {type: string, format: date-time}, description: "The end of a period, not included."}
    stale: {name: stale, in: query, schema: {type: boolean}, description: "Answer even if this replica cannot reach a majority, and so may be behind. What only operators may read then needs the file `alone` in its folder."}
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        next: {type: integer, format: int64, description: "With 410, the first later window or event that exists."}
        backlog: {type: array, items: {type: integer, format: int64}, description: "With 404 for a missed window's late list, the missed windows whose lists are open. Of over 4,096, it has that many in a row, which include this one."}
        blind_lines: {type: integer, format: int64, description: "With 409, the lines that a quarantine would blind."}
        decided: {type: integer, format: int64, description: "With a report's 409, the last window up to which no late list waits for the caller's committee. Drop every report up to it."}
    Summary:
      type: object
      required: [window, start, end, status, epoch, alert_count, blind_lines, degraded_lines, latency_ms, previous, digest]
      properties:
        window: {type: integer, format: int64}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        status: {type: string, enum: [published, deferred]}
        epoch: {type: integer, format: int64}
        alert_count: {type: integer, format: int64}
        blind_lines: {type: integer, format: int64, description: "Lines with fewer verdicts than an alert needs, and undecided lines."}
        degraded_lines: {type: integer, format: int64, description: "Lines that are blind, or lack a third or more of their verdicts."}
        off_lines: {type: integer, format: int64, description: "Lines that most of their committee call off. They are neither faulty, healthy nor blind."}
        place_alerts: {type: integer, format: int64, description: "Alerts on whole ports and nodes."}
        annex_previous: {type: string, description: "The annex_digest of the last window before that has one."}
        annex_digest: {type: string, description: "The digest of its off lines and places. Absent if it has neither."}
        latency_ms: {type: integer, format: int64, description: "From the window's close to the commit of its alerts."}
        previous: {type: string}
        digest: {type: string}
    SummaryPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Summary'}}
        next: {type: string}
    Window:
      allOf:
        - {$ref: '#/components/schemas/Summary'}
        - {type: object, required: [alerts], properties: {alerts: {type: array, items: {$ref: '#/components/schemas/Alert'}}}}
    Alert:
      type: object
      required: [line, e]
      properties:
        line: {type: string}
        e: {type: integer, format: int64, description: "The merged e-value, rounded down. A set of over 131,000 alerts has only a few values."}
    Set:
      type: object
      required: [window, start, end, epoch, alert_count, blind_lines, undecided_lines, degraded_lines, alerts]
      properties:
        window: {type: integer, format: int64}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        epoch: {type: integer, format: int64}
        alert_count: {type: integer, format: int64}
        blind_lines: {type: integer, format: int64, description: "They include the undecided lines."}
        off_lines: {type: integer, format: int64, description: "Lines that most of their committee call off. They are neither faulty, healthy nor blind."}
        place_alerts: {type: integer, format: int64, description: "Alerts on whole ports and nodes."}
        undecided_lines: {type: integer, format: int64}
        degraded_lines: {type: integer, format: int64}
        alerts: {type: array, items: {$ref: '#/components/schemas/Alert'}}
    CompactSet:
      type: string
      format: binary
      description: |
        The body starts with one line of JSON. That has a Set's fields but `alerts`, and the `bytes` and `crc32` (IEEE) of the rest.
        If you asked for parts and the rest is shorter than `bytes`, join the rests of all parts in order.
        The rest is the lines' numbers in ascending order, and then a byte of strength for each.

        The numbers start with a tag byte and their count. Counts, lengths and runs are unsigned LEB128 varints.
        A gap is how many numbers are skipped, from 0 at first. Bits are read from each byte's lowest.

        - Tag 0: runs of consecutive numbers follow. A run of one is `2 * gap`. A longer one is `2 * gap + 1`, and then its length less 2.
        - Tag 255: a length in bytes follows, and a bitmap of that length with a bit for each number.
        - Any other tag is k + 1: a length in bytes follows, and a code of that length. Each number is `gap >> k` zeros, a one, and the gap's low k bits, lowest first.

        A strength s stands for `e = 4 * s` if it is under 8, and otherwise for `e = 4 * (8 + s % 8) * 2^(floor(s / 8) - 1)`.

        If `Accept` has the parameter `graded=1`, the rest may instead begin with the byte 254. The lines' numbers follow, then a byte n, and n strengths.
        Last comes each line's index among those, in as few bits as n - 1 needs.

        `/v1/names/0`, `/v1/names/1` and so on turn numbers into names. Keep those while their `version` equals the set's header `Quorvet-Names`.
    Late:
      type: object
      required: [window, start, end, status, complete, alert_count, previous, digest, alerts]
      properties:
        window: {type: integer, format: int64}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        status: {type: string, enum: [published, deferred]}
        complete: {type: boolean, description: "False if a report that had not come could add an alert. If it does, that is in the addendum."}
        alert_count: {type: integer, format: int64}
        previous: {type: string}
        digest: {type: string, description: "The same as previous, if the window had no undecided line."}
        alerts: {type: array, items: {$ref: '#/components/schemas/Alert'}}
    LateSoFar:
      type: object
      required: [window, final, complete, alerts]
      properties:
        window: {type: integer, format: int64}
        final: {type: boolean}
        complete: {type: boolean, description: "True if no absent report could add an alert. It is false until final is true, and for a list that a restore cut short."}
        alerts: {type: array, items: {$ref: '#/components/schemas/Alert'}}
    NamePage:
      type: object
      required: [version, first, total, names]
      properties:
        version: {type: string, description: "Within one version, a number always means the same name."}
        first: {type: integer, description: "The number of the page's first name."}
        total: {type: integer}
        names: {type: array, items: {type: string}}
    AlertPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Alert'}}
        next: {type: string}
    BlindLines:
      type: object
      required: [window, all, lines]
      properties:
        window: {type: integer, format: int64}
        all: {type: boolean, description: "The lines are the whole inventory."}
        lines: {type: array, items: {type: string}}
    PlaceAlerts:
      type: object
      required: [window, places]
      properties:
        window: {type: integer, format: int64}
        places: {type: array, items: {$ref: '#/components/schemas/PlaceAlert'}}
    PlaceAlert:
      type: object
      required: [level, name, region, node, port, trouble, e]
      properties:
        level: {type: string, enum: [port, node]}
        name: {type: string, description: "Those of region, node and port that are not empty, joined by slashes."}
        region: {type: string}
        node: {type: string}
        port: {type: string}
        trouble: {type: string, enum: [degraded, dead]}
        e: {type: integer, format: int64, description: "The strength of the evidence."}
    ChainSpan:
      type: object
      required: [from, through, windows]
      properties:
        from: {type: integer, format: int64}
        through: {type: integer, format: int64}
        windows: {type: integer, format: int64}
        previous: {type: string}
        digest: {type: string}
        final: {type: integer, format: int64, description: "With late, the last window whose list is final."}
        fold: {type: string, description: "A hash of the summaries walked."}
        problems: {type: array, items: {type: object, properties: {window: {type: integer, format: int64}, problem: {type: string}}}}
    Place:
      type: object
      description: A part of the topology. A member that is left out stands for any. In a silence, a region, node or port of "-" stands for lines that have none.
      properties:
        region: {type: string}
        node: {type: string}
        port: {type: string}
        line: {type: string}
    Stamp:
      type: object
      required: [by, at]
      properties:
        by: {type: string}
        at: {type: string, format: date-time}
    Note:
      type: object
      required: [by, at, text]
      properties:
        by: {type: string}
        at: {type: string, format: date-time}
        text: {type: string}
    Incident:
      type: object
      required: [id, title, kind, state, severity, level, place, lines, blind_lines, peak_lines, window, opened, updated, flapping, flaps]
      properties:
        id: {type: integer, format: int64}
        title: {type: string}
        kind: {type: string, enum: [fault, blind, power, degraded, outage]}
        paged_for: {type: string, description: "The label for which the policy made it critical, as NAME=VALUE."}
        labels: {type: object, additionalProperties: {type: string}, description: "Those of the policy's alert_labels that it has."}
        cause: {type: string, enum: [power, signal, hangup], description: "What its lines had lost as it opened, if their equipment said so."}
        state: {type: string, enum: [open, recovering, resolved, merged]}
        severity: {type: string, enum: [warning, critical]}
        level: {type: string, enum: [line, port, node, region, network]}
        place: {$ref: '#/components/schemas/Place'}
        lines: {type: integer, format: int64, description: "Affected now."}
        blind_lines: {type: integer, format: int64, description: "Those of lines that have no verdict."}
        peak_lines: {type: integer, format: int64}
        retired_lines: {type: integer, format: int64, description: "Those that have left it because they left the inventory."}
        total_lines: {type: integer, format: int64, description: "All the lines of its place."}
        shared: {$ref: '#/components/schemas/Shared'}
        where: {type: string, description: "The nodes or ports within its place that have most of its lines, for people."}
        window: {type: integer, format: int64, description: "The window that opened it."}
        opened: {type: string, format: date-time, description: "When it opened, or came back after it was resolved."}
        updated: {type: string, format: date-time}
        ended: {type: string, format: date-time, description: "One that was found afterwards has it while it is still recovering."}
        flapping: {type: boolean}
        flaps: {type: integer, format: int64}
        merged_into: {type: integer, format: int64}
        metric: {type: string, description: "Why its strongest line alerted as it opened or last relapsed, as a majority of its collectors say. The four fields are left out if they do not."}
        value: {type: number}
        expected: {type: number, description: "The baseline or limit that the value passed."}
        why: {type: string, description: "The same for people."}
        acknowledged: {$ref: '#/components/schemas/Stamp'}
        notes: {type: array, items: {$ref: '#/components/schemas/Note'}}
        silenced_by: {type: integer, format: int64, description: "One of the silences that together cover all its affected lines."}
    IncidentPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Incident'}}
        next: {type: string}
    IncidentLine:
      type: object
      required: [line, affected, place]
      properties:
        line: {type: string}
        affected: {type: boolean}
        retired: {type: boolean}
        place: {$ref: '#/components/schemas/Place'}
    Shared:
      type: object
      description: A label of the inventory that an incident's lines had far more often than their neighbours, at its height.
      required: [label, value, lines_percent, neighbours_percent]
      properties:
        label: {type: string}
        value: {type: string}
        lines_percent: {type: integer, format: int64}
        neighbours_percent: {type: integer, format: int64}
    Area:
      type: object
      required: [place, total_lines, faulty_lines, blind_lines, off_lines, silenced_lines]
      properties:
        place: {$ref: '#/components/schemas/Place'}
        total_lines: {type: integer, format: int64}
        faulty_lines: {type: integer, format: int64, description: "With an alert or a late alert."}
        blind_lines: {type: integer, format: int64, description: "With no verdict. None of them is faulty."}
        off_lines: {type: integer, format: int64, description: "Without power, by their equipment's word."}
        silenced_lines: {type: integer, format: int64, description: "Under a silence now. They may also be faulty or blind."}
    Glance:
      type: object
      required: [items, whole, window, end]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Area'}}
        next: {type: string}
        whole: {$ref: '#/components/schemas/Area'}
        window: {type: integer, format: int64, description: "The latest when the first page was read."}
        end: {type: string, format: date-time, description: "That window's end."}
    ReportRow:
      type: object
      description: "Seconds to the millisecond, summed over the place's lines. A moment is silenced, or else faulty, or else off, or else unmeasured, or else healthy."
      required: [place, healthy_seconds, faulty_seconds, unmeasured_seconds, silenced_seconds, off_seconds]
      properties:
        place: {$ref: '#/components/schemas/Place'}
        healthy_seconds: {type: number}
        faulty_seconds: {type: number, description: "With an alert or a late alert."}
        unmeasured_seconds: {type: number, description: "Blind, not in the inventory, or with no window on record."}
        silenced_seconds: {type: number}
        off_seconds: {type: number}
    ReportTop:
      type: object
      required: [from, to, by, items, rows, whole]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        by: {type: string, enum: [region, node, port, line]}
        items: {type: array, items: {$ref: '#/components/schemas/ReportRow'}}
        rows: {type: integer, format: int64, description: "How many rows there are in all. whole is their sum."}
        whole: {$ref: '#/components/schemas/ReportRow'}
    IncidentPlace:
      type: object
      required: [level, place, lines, ever_lines, total_lines]
      properties:
        level: {type: string, enum: [port, node, region, network], description: "Wider than was asked for if these lines have no place of that level."}
        place: {$ref: '#/components/schemas/Place'}
        lines: {type: integer, format: int64, description: "Affected now."}
        ever_lines: {type: integer, format: int64, description: "Affected at some time."}
        total_lines: {type: integer, format: int64, description: "All the lines of the place."}
        window: {type: integer, format: int64, description: "The first in which one of the lines that are affected joined or, if none is, one of the others. Absent if that is no longer known."}
        onset: {type: string, format: date-time, description: "That window's end."}
    IncidentPlacePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/IncidentPlace'}}
        next: {type: string}
    IncidentLinePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/IncidentLine'}}
        next: {type: string}
    Event:
      type: object
      required: [seq, type, at, text]
      properties:
        seq: {type: integer, format: int64, description: "From 1, the same on every replica. Only a restore skips numbers."}
        type: {type: string, enum: [opened, grew, escalated, spread, shifted, retired, recovering, relapsed, flapping, resolved, merged, absorbed, acknowledged, unacknowledged, noted, silenced, prolonged, unsilenced, changed, downloaded]}
        at: {type: string, format: date-time}
        window: {type: integer, format: int64}
        incident: {type: integer, format: int64}
        silence: {type: integer, format: int64}
        lines: {type: integer, format: int64}
        by: {type: string}
        severity: {type: string}
        text: {type: string}
    EventPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Event'}}
        next: {type: string}
    EventRun:
      type: object
      required: [items, last]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Event'}}
        last: {type: integer, format: int64, description: "The newest seq."}
    Silence:
      type: object
      required: [id, state, place, from, until, reason, created]
      properties:
        id: {type: integer, format: int64}
        state: {type: string, enum: [pending, active, expired, lifted]}
        place: {$ref: '#/components/schemas/Place'}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        reason: {type: string}
        created: {$ref: '#/components/schemas/Stamp'}
        lifted: {$ref: '#/components/schemas/Stamp'}
        label: {type: string}
        listed_lines: {type: integer, format: int64}
        every: {type: string, enum: [day, week], description: "If set, from and until are those of its present or next time."}
        up_to_seconds: {type: integer, format: int64}
    SilencePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Silence'}}
        next: {type: string}
    SilenceRequest:
      type: object
      description: Give any of place, label and lines, or else everything. Give until or seconds. By default it starts now.
      required: [reason]
      properties:
        place: {$ref: '#/components/schemas/Place'}
        label: {type: string, description: "Only the lines with this label, as NAME=VALUE."}
        lines: {type: array, items: {type: string}, description: "Only these lines."}
        every: {type: string, enum: [day, week], description: "It recurs until it is lifted."}
        up_to_seconds: {type: integer, format: int64, description: "A line that stays down for longer is not covered."}
        everything: {type: boolean}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        seconds: {type: integer, format: int64}
        reason: {type: string}
    WindowLines:
      type: object
      required: [undecided_lines, late_alerts, late_final, late_complete, items]
      properties:
        undecided_lines: {type: integer}
        late_alerts: {type: integer}
        late_final: {type: boolean}
        late_complete: {type: boolean}
        items:
          type: array
          items:
            type: object
            required: [line, state]
            properties:
              line: {type: string}
              state: {type: string, enum: [late, alert, undecided, blind, "off"]}
              e: {type: integer, format: int64}
        next: {type: string}
    Spell:
      type: object
      required: [state, from_window, through_window, start, end]
      properties:
        state: {type: string, enum: [alert, blind, "off", unwatched, unknown], description: "unwatched: the cluster or its inventory did not have the line. unknown: the windows have expired, or are yet to come."}
        late: {type: boolean, description: "Its alerts were late alerts."}
        undecided: {type: boolean, description: "It was blind as an undecided line."}
        from_window: {type: integer, format: int64}
        through_window: {type: integer, format: int64}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        peak_e: {type: integer, format: int64}
    History:
      type: object
      required: [place, retired, from_window, through_window, items]
      properties:
        labels: {$ref: '#/components/schemas/Labels'}
        place: {$ref: '#/components/schemas/Place'}
        retired: {type: boolean}
        from_window: {type: integer, format: int64}
        through_window: {type: integer, format: int64}
        items: {type: array, items: {$ref: '#/components/schemas/Spell'}}
        next: {type: string}
    Move:
      type: object
      required: [window, at, from, to]
      properties:
        window: {type: integer, format: int64, description: "The first at its new place."}
        at: {type: string, format: date-time}
        from: {$ref: '#/components/schemas/Place'}
        to: {$ref: '#/components/schemas/Place'}
    MovePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Move'}}
        next: {type: string}
    Graph:
      type: object
      required: [line, from, to, seats, answered, series, spells]
      properties:
        line: {type: string, description: "Empty for a place."}
        place: {$ref: '#/components/schemas/Place'}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        seats: {type: integer, format: int64, description: "The size of the line's committee."}
        answered: {type: integer, format: int64, description: "How many of them had anything to show."}
        series: {type: array, items: {$ref: '#/components/schemas/GraphSeries'}, description: "Those that a majority measured, in order of name."}
        more: {type: boolean, description: "There were too many to give all. Ask for the rest with `metric`."}
        spells: {type: array, items: {$ref: '#/components/schemas/Spell'}, description: "Its alerts, and its blind, unwatched and unknown times, since `from`, newest first."}
    GraphSeries:
      type: object
      required: [metric, points]
      properties:
        metric: {type: string, description: "A counter is given as its rate a second."}
        points: {type: array, items: {$ref: '#/components/schemas/GraphPoint'}, description: "Oldest first. There is none for a time that no majority measured."}
    GraphPoint:
      type: object
      description: "A metric's mean, and the bounds of its healthy values. A bound is absent if there is none on that side, or it is being learnt."
      required: [start, seconds, collectors, value]
      properties:
        start: {type: string, format: date-time}
        seconds: {type: integer, format: int64, description: "60 in the last hour, and 300 before."}
        collectors: {type: integer, format: int64, description: "How many gave a value."}
        value: {$ref: '#/components/schemas/Range'}
        healthy_from: {$ref: '#/components/schemas/Range'}
        healthy_to: {$ref: '#/components/schemas/Range'}
    Range:
      type: object
      description: "Where the median of the whole committee must lie, whatever its silent seats would say."
      required: [min, max]
      properties:
        min: {type: number}
        max: {type: number}
    Testimony:
      type: object
      required: [verdict]
      properties:
        collector: {type: string, description: "For operators only."}
        verdict: {type: string, enum: [outlier, normal, "off", no_data, missing, quarantined]}
        p: {type: number}
    Evidence:
      type: object
      required: [line, window, testimonies]
      properties:
        line: {type: string}
        window: {type: integer, format: int64}
        metric: {type: string, description: "Why the line was an outlier, as a majority of its collectors say. The four fields are left out if they do not."}
        value: {type: number}
        expected: {type: number, description: "The baseline or limit that the value passed."}
        why: {type: string, description: "The same for people."}
        sources: {type: integer, description: "How many independent sources the line has now. Absent if a window is asked for by number."}
        address_taken_by: {type: string, description: "The line that has been given this one's address, which leaves it blind. Absent if a window is asked for by number."}
        reason_window: {type: integer, format: int64, description: "Present if the reason is that of an earlier window of the same spell."}
        testimonies: {type: array, items: {$ref: '#/components/schemas/Testimony'}, description: "Empty if only the reason is kept."}
    EvidencePage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Evidence'}}
        next: {type: string}
    CollectorState: {type: string, enum: [silent, unseen, unknown, revoked, quarantined, late, blind, expiring, outdated, learning, spare, ok]}
    Collector:
      type: object
      description: "Its version, config and reasons are its own word, and may be lies. Each has at most 200 bytes, and no control character."
      required: [name, states, lag_ms, lines, blind_lines, version]
      properties:
        name: {type: string}
        region: {type: string}
        states: {type: array, items: {$ref: '#/components/schemas/CollectorState'}, description: "Worst first."}
        last_report: {type: string, format: date-time}
        lag_ms: {type: integer, format: int64, description: "How long after its window's close that report came."}
        lines: {type: integer, format: int64}
        blind_lines: {type: integer, format: int64, description: "Those with no verdict in that report."}
        certificate_expires: {type: string, format: date-time}
        version: {type: string, description: "`pre-0.5` for an earlier release, `json` for a program that reports in JSON, or `unknown`."}
        why_blind:
          type: array
          description: The three commonest reasons.
          items: {$ref: '#/components/schemas/BlindReason'}
        config: {type: string, description: "The metric config in use: `default`, `local`, or the id of the cluster's."}
        config_error: {type: string, description: "Why it could not read or save the cluster's."}
    BlindReason:
      type: object
      required: [lines, why]
      properties:
        lines: {type: integer, format: int64}
        why: {type: string}
    Unasked:
      type: object
      required: [index, address]
      properties:
        index: {type: integer, format: int64}
        address: {type: string}
        merger: {type: boolean}
    Fleet:
      type: object
      required: [items, at, total, states, versions, unasked]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Collector'}}
        next: {type: string}
        at: {type: string, format: date-time}
        total: {type: integer, format: int64, description: "All that the filters admit. The counts are of those."}
        states: {type: object, additionalProperties: {type: integer, format: int64}, description: "A collector counts under each of its states."}
        versions: {type: object, additionalProperties: {type: integer, format: int64}, description: "The 20 commonest, and `others`."}
        unasked: {type: array, items: {$ref: '#/components/schemas/Unasked'}, description: "The aggregators that did not answer. The list lacks what only they have seen."}
    MetricConfigRequest:
      type: object
      required: [text]
      properties:
        region: {type: string, description: "Leave it out for the fleet."}
        text: {type: string, description: "Up to 64 KiB of YAML. The empty text removes the config."}
    MetricConfig:
      type: object
      required: [id, text, by, at]
      properties:
        region: {type: string}
        id: {type: string, description: "The first 12 digits of the text's SHA-256, or `default` for none."}
        text: {type: string}
        by: {type: string}
        at: {type: string, format: date-time}
    Policy:
      type: object
      required: [text]
      properties:
        text: {type: string, description: "YAML, or empty if there is none."}
        set: {$ref: '#/components/schemas/Stamp'}
        unknown_labels: {type: array, items: {type: string}, description: "Those that it names, and no line has."}
    Relays:
      type: object
      required: [items]
      properties:
        items:
          type: array
          items:
            type: object
            required: [name, address, nodes, state, lines]
            properties:
              name: {type: string}
              address: {type: string}
              poller: {type: string}
              nodes: {type: array, items: {type: string}}
              state: {type: string, enum: [not_joined, joined, revoked]}
              lines: {type: integer}
        set: {$ref: '#/components/schemas/Stamp'}
        unknown_nodes: {type: array, items: {type: string}, description: "Those that it names, and no line is on."}
    RelaysRequest:
      type: object
      required: [relays]
      properties:
        relays:
          type: array
          items:
            type: object
            required: [name, address, nodes]
            properties:
              name: {type: string}
              address: {type: string, description: "HOST:PORT, where collectors reach it."}
              poller: {type: string, description: "What writes to it. Relays that name none count as one source."}
              nodes: {type: array, items: {type: string}}
    PolicyRequest:
      type: object
      required: [text]
      properties:
        text: {type: string}
    MetricConfigs:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/MetricConfig'}}
    Suspect:
      type: object
      required: [collector, committee, behaviour, stance, score, windows, lines, last_window, committee_suspects, committee_seats, near_half, quarantined]
      properties:
        collector: {type: string}
        committee: {type: integer, format: int64}
        behaviour: {type: string, enum: [flooding, hiding, withholding]}
        stance: {type: string, enum: [silent, contradicting]}
        score: {type: number, description: "The share of recent windows in which it departed."}
        windows: {type: integer, format: int64}
        lines: {type: integer, format: int64}
        last_window: {type: integer, format: int64}
        committee_suspects: {type: integer, format: int64}
        committee_seats: {type: integer, format: int64}
        near_half: {type: boolean}
        quarantined: {type: boolean}
    SuspectPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Suspect'}}
        next: {type: string}
    Quarantined:
      type: object
      required: [collector, by, at]
      properties:
        collector: {type: string}
        by: {type: string}
        at: {type: string, format: date-time}
        reason: {type: string}
    QuarantinedPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Quarantined'}}
        next: {type: string}
    QuarantineRequest:
      type: object
      required: [collectors]
      properties:
        collectors: {type: array, items: {type: string}}
        reason: {type: string}
        accept_blind_lines: {type: integer, format: int64}
    QuarantineResult:
      type: object
      required: [quarantined, blind_lines]
      properties:
        quarantined: {type: integer, format: int64}
        blind_lines: {type: integer, format: int64}
    Status:
      type: object
      required: [cluster, self, leader, term, time, window_ms, lag_ms, first_window, last_window, epoch, lines, committees, per_line, collectors, collectors_heard, quarantined, capture_probability, compromised, aggregators]
      properties:
        cluster: {type: string}
        self: {type: integer, format: int64}
        leader: {type: integer, format: int64, description: "-1 while there is none."}
        term: {type: integer, format: int64}
        time: {type: string, format: date-time}
        window_ms: {type: integer, format: int64}
        lag_ms: {type: integer, format: int64}
        first_window: {type: integer, format: int64}
        last_window: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        lines: {type: integer, format: int64}
        committees: {type: integer, format: int64}
        per_line: {type: integer, format: int64}
        collectors: {type: integer, format: int64}
        collectors_heard: {type: integer, format: int64}
        quarantined: {type: integer, format: int64}
        capture_probability: {type: number, description: "The chance that some committee has a lying majority."}
        compromised: {type: number, description: "The share of liars that it assumes."}
        sources:
          type: array
          description: The lines by how many independent sources they have, fewest first. Kafka is one, and so are relays with one poller.
          items: {type: object, required: [sources, lines], properties: {sources: {type: integer}, lines: {type: integer}}}
        aggregators: {type: array, items: {$ref: '#/components/schemas/Aggregator'}}
        removed: {type: array, items: {type: integer}, description: The indexes of the aggregators that have left for good.}
        warnings: {type: array, items: {type: string}}
    Aggregator:
      type: object
      required: [index, address, voter, reachable, serving, phase, safe_to_stop, applied, last_window, links, clock_offset_ms]
      properties:
        index: {type: integer, format: int64}
        address: {type: string}
        site: {type: string}
        voter: {type: boolean}
        merger: {type: boolean, description: "It has no log, and serves only collectors."}
        reachable: {type: boolean}
        serving: {type: boolean}
        phase: {type: string}
        waiting_for: {type: array, items: {type: integer, format: int64}, description: "The voters that its recovery waits for."}
        safe_to_stop: {type: boolean, description: "If only this one is stopped now, the cluster goes on and it can start again."}
        unsafe_because: {type: string, description: "Why it is not safe to stop."}
        applied: {type: integer, format: int64}
        last_window: {type: integer, format: int64}
        links: {type: integer, format: int64}
        clock_offset_ms: {type: integer, format: int64}
        version: {type: string}
    SignOn:
      type: object
      required: [consoles]
      properties:
        consoles: {type: array, items: {type: string}, description: "Empty if sign-on is not set up."}
        url: {type: string}
        console: {type: string}
    SignIn:
      type: object
      required: [console, code, state, verifier]
      properties:
        console: {type: string}
        code: {type: string}
        state: {type: string}
        verifier: {type: string}
    Session:
      type: object
      required: [name, role, began, expires]
      properties:
        name: {type: string}
        role: {type: string, enum: [reader, responder, editor, operator]}
        began: {type: string, format: date-time}
        expires: {type: string, format: date-time}
        token: {type: string, description: "Given only to whoever signed in."}
    SessionPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Session'}}
        next: {type: string}
    SessionsEnd:
      type: object
      properties:
        name: {type: string}
        everybody: {type: boolean}
        reason: {type: string}
    Identity:
      type: object
      required: [name, role]
      properties:
        name: {type: string}
        role: {type: string, enum: [reader, responder, editor, operator]}
        expires: {type: string, format: date-time, description: "When the token ends, if it does."}
    Duty:
      type: object
      required: [epoch, cut, lines, aggregators]
      properties:
        epoch: {type: integer, format: int64}
        first_window: {type: integer, format: int64}
        cut: {type: number, description: "The largest p-value worth reporting."}
        lines: {type: array, items: {type: string}}
        aggregators: {type: array, items: {type: string}, description: "Report to the first three that answer."}
        addresses: {type: array, items: {type: string}, description: "Where to probe each line: IP, IP:PORT or empty. Absent if no line has an address."}
        displaced: {type: array, items: {type: string}, description: "The lines whose addresses other lines have too. Report them under no_data, unless they have a clear fault. One that still has its address shares it, and counts only if you probe it."}
        nodes: {type: array, items: {type: string}, description: "The devices that the lines are on, each once."}
        relayed: {type: array, items: {type: object, additionalProperties: true}, description: "The nodes that relays feed. Only `quorvet collector` reads from relays."}
        wiring:
          type: array
          description: The ports and nodes that the lines hang on.
          items:
            type: object
            required: [runs]
            properties:
              region: {type: string}
              node: {type: string}
              port: {type: string}
              runs: {type: array, items: {type: array, items: {type: integer}}, description: "Stretches of lines: each is a first position and a count."}
        shared_ip: {type: array, items: {type: string}, description: "The lines that differ from others only in their ports. If you ping them, report them under no_data, unless they have a clear fault."}
        addresses_since_ms: {type: array, items: {type: integer, format: int64}, description: "When each line got its address, in Unix milliseconds, or 0 if that is not known. Absent if none is."}
        ping_limits: {type: array, items: {type: number}, description: "The pings a second that each line's modem answers, or 0 if that is not known. Absent if none is."}
        faulty: {type: array, items: {type: string}, description: The lines that have an active fault.}
        accepted:
          type: array
          description: Recent acceptances of these lines, oldest first. Act on each once.
          items:
            type: object
            required: [serial, lines]
            properties:
              serial: {type: integer, format: int64}
              lines: {type: array, items: {type: string}}
              quiet: {type: array, items: {type: string}, description: Those of them that had no active fault.}
    Assignment:
      allOf:
        - {$ref: '#/components/schemas/Duty'}
        - type: object
          properties:
            window_ms: {type: integer, format: int64}
            lag_ms: {type: integer, format: int64}
            senders: {type: integer, format: int64, description: About how many collectors report to each aggregator.}
            usual_lines: {type: integer, format: int64, description: About how many lines each of them has.}
            non_voters: {type: array, items: {type: string}, description: Those of the aggregators that have no vote.}
            removed: {type: array, items: {type: integer}, description: The indexes of removed aggregators. Refuse a certificate that has one as its common name.}
            proof: {type: string, description: "The signatures for removed and renewed, of two aggregators or the root key. Quorvet's own collector believes no more than they prove."}
            renewed: {type: object, additionalProperties: {type: integer, format: int64}, description: "By index, a time in Unix seconds. Refuse a certificate of that aggregator whose validity begins over 30 days before it."}
            decided: {type: integer, format: int64}
            revision: {type: integer, format: int64}
            next: {$ref: '#/components/schemas/Duty'}
    Report:
      type: object
      description: An assigned line in neither list was tested, and its p was above the cut.
      required: [epoch, window]
      properties:
        epoch: {type: integer, format: int64}
        window: {type: integer, format: int64}
        p: {type: object, additionalProperties: {type: number, minimum: 0, maximum: 1}}
        no_data: {type: array, items: {type: string}}
        "off": {type: array, items: {type: string}, description: "The lines whose equipment says that it has lost power."}
        poll_windows: {type: integer, format: int64, description: "The windows between polls, if there are several."}
        why:
          type: object
          description: Why some lines are outliers, by line. There is room for 256.
          additionalProperties:
            type: object
            required: [metric, value, expected]
            properties:
              metric: {type: string, maxLength: 200}
              value: {type: number}
              expected: {type: number}
    Labels: {type: object, additionalProperties: {type: string}}
    InventoryLine:
      type: object
      additionalProperties: false
      required: [line]
      properties:
        line: {type: string}
        region: {type: string}
        node: {type: string}
        port: {type: string}
        address: {type: string}
        ping_limit: {type: number}
        labels: {$ref: '#/components/schemas/Labels'}
        address_taken_by: {type: string, description: "The line that was given this one's address later, which leaves this one blind."}
        address_shared: {type: boolean, description: "Other lines were given its address with it, so probes cannot show that it is well."}
        exact: {type: boolean, description: "The search was for the whole of its name, its address or one of its labels."}
        retired: {type: boolean}
    InventoryPage:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/InventoryLine'}}
        next: {type: string}
    LinePut:
      type: object
      description: What is left out is left alone. An empty value or null removes it. Any further member is a label.
      required: [line]
      properties:
        line: {type: string}
        region: {type: string, nullable: true}
        node: {type: string, nullable: true}
        port: {type: string, nullable: true}
        address: {type: string, nullable: true, description: "IP or IP:PORT."}
        address_since: {type: string, nullable: true, description: "When the line got its address, in RFC 3339. Of two lines that list one address, it shows which has it now."}
        ping_limit: {type: number, nullable: true, description: "The pings a second that its modem answers, or 0 if that is not known."}
        labels: {$ref: '#/components/schemas/Labels'}
        export_stamp: {type: string, description: "That column of an export. With it, overwriting what has been edited since is a risk."}
    InventoryEdit:
      type: object
      additionalProperties: false
      properties:
        put: {type: array, items: {$ref: '#/components/schemas/LinePut'}}
        retire: {type: array, items: {type: string}}
        dry_run: {type: boolean}
        known_only: {type: boolean, description: "Pass over a put of a line that is unknown or retired, which would otherwise add it."}
        accept_risks: {type: boolean, description: "Without it, an edit that has risks is refused with 409."}
    InventoryResult:
      type: object
      additionalProperties: false
      required: [added, changed, retired, unchanged]
      properties:
        added: {$ref: '#/components/schemas/Names'}
        changed: {$ref: '#/components/schemas/Names'}
        retired: {$ref: '#/components/schemas/Names'}
        unchanged: {type: integer}
        unknown: {$ref: '#/components/schemas/Names', description: "The lines that `known_only` passed over, and those that a newer edit has retired."}
        returned: {$ref: '#/components/schemas/Names', description: "Those of `added` that had been retired. They are judged by their old baselines."}
        displaced: {$ref: '#/components/schemas/Names'}
        epoch: {type: integer, format: int64, description: "The epoch in which lines are added, retired or given another place."}
        first_window: {type: integer, format: int64, description: "Its first window. Addresses, ping limits and labels change at once."}
        new_labels: {type: array, items: {type: string}, description: "Names that no line had before. One may be a misspelt column."}
        risks: {type: array, items: {type: string}}
    Names:
      type: object
      required: [count]
      properties:
        count: {type: integer, format: int64}
        first: {type: array, items: {type: string}, description: "The first hundred."}
    ChangeRequest:
      type: object
      properties:
        lines: {type: string, format: byte, description: "CSV of every line, plain or gzipped. What it leaves out is retired."}
        collectors: {type: string, format: byte, description: "CSV of every collector, likewise."}
        enrol:
          type: array
          items:
            type: object
            required: [name]
            properties:
              name: {type: string}
              host: {type: string}
              replaces: {type: string}
              region: {type: string, description: "Where it stands. With none, it has the region and reaches of the one that it replaces, or else reaches every line."}
              reaches: {type: array, items: {type: string}, description: The further regions whose lines it can measure.}
        remove: {type: array, items: {type: string}}
        trust: {type: boolean, description: "No collector is one that left a seat and came back."}
        per_line: {type: integer, description: "Raises the size of every committee to this."}
        regroup: {type: boolean, description: "Deals the lines afresh, with each port on one committee and each node on few."}
        rotate: {type: boolean}
        batch: {type: integer, description: "How many committees each step of a rotation touches."}
        evacuate: {type: array, items: {type: integer}}
        force: {type: boolean, description: "Do not wait for collectors, or for the baselines of faulty and blind lines."}
        cancel: {type: boolean}
        warm_up_ms: {type: integer, format: int64, description: "At most 365 days."}
        dry_run: {type: boolean}
        accept_risks: {type: boolean}
        list_lines: {type: boolean, description: "Asks for the plan's changed_lines."}
    ChangePlan:
      type: object
      required: [epoch, steps, warm_up_ms, lines_added, lines_retired, lines_moved, lines_rewired, alerts_at_risk, retired, skipped, seats_changed, committees, per_line, spares, capture_probability]
      properties:
        epoch: {type: integer, format: int64, description: "The epoch with which the change begins, or 0 if nothing was changed."}
        first_window: {type: integer, format: int64, description: "The first window that has the new list of lines, if any were added, retired or given another place."}
        steps: {type: integer, format: int64}
        warm_up_ms: {type: integer, format: int64}
        lines_added: {$ref: '#/components/schemas/Names'}
        lines_retired: {$ref: '#/components/schemas/Names'}
        lines_moved: {$ref: '#/components/schemas/Names'}
        lines_displaced: {$ref: '#/components/schemas/Names'}
        lines_rewired: {$ref: '#/components/schemas/Names'}
        changed_lines: {type: array, items: {type: string}, description: "Every line that is added, retired or rewired."}
        alerts_at_risk: {$ref: '#/components/schemas/Names'}
        enrolled: {type: array, items: {type: string}}
        retired: {$ref: '#/components/schemas/Names'}
        skipped: {$ref: '#/components/schemas/Names'}
        seats_changed: {type: integer, format: int64}
        committees: {type: integer, format: int64}
        per_line: {type: integer, format: int64}
        spares: {type: integer, format: int64}
        unknown_regions: {type: array, items: {type: string}, description: "Regions that some collector stands in or reaches, but that have no lines."}
        most_seats_from_one_region: {type: object, additionalProperties: {type: integer, format: int64}, description: "By the region served: the most seats that one region's collectors will hold in one of its committees."}
        doubtful_spares: {type: integer, format: int64}
        capture_probability: {type: number}
        risks: {type: array, items: {type: string}}
    ChangeProgress:
      type: object
      required: [epoch, done]
      properties:
        epoch: {type: integer, format: int64}
        done: {type: boolean}
        what: {type: string}
        by: {type: string}
        staged: {type: integer, format: int64}
        last_window: {type: integer, format: int64, description: "The last that was decided."}
        learnt_at: {type: string, format: date-time, description: "When the lines that were added will have had their warm-up."}
        ready_at: {type: string, format: date-time}
        first_window: {type: integer, format: int64}
        waiting_for: {$ref: '#/components/schemas/Names'}
        cold_lines: {$ref: '#/components/schemas/Names'}
        leaving: {$ref: '#/components/schemas/Names'}
        per_line: {type: integer, format: int64, description: "The size to which committees are being widened."}
        stale_seats: {type: integer, format: int64}
        lines_to_move: {$ref: '#/components/schemas/Names'}
        holding: {$ref: '#/components/schemas/Names'}
    StagedChange:
      type: object
      required: [epoch]
      properties:
        epoch: {type: integer, format: int64}
        what: {type: string}
        by: {type: string}
        move: {type: integer, format: int64, description: "Set if the epoch only edits the lines. It is the epoch whose seats it keeps."}
        after: {type: integer, format: int64, description: "The latest epoch that was sure to take effect when those seats were staged."}
        learnt_window: {type: integer, format: int64, description: "The window by which the lines that were added have had their warm-up."}
        ready_window: {type: integer, format: int64, description: "The first window after its warm-up."}
        unfinished: {type: boolean, description: "More steps must follow it."}
    Committees:
      type: object
      required: [items]
      properties:
        items:
          type: array
          items:
            type: object
            required: [committee, lines, members]
            properties:
              committee: {type: integer, format: int64}
              region: {type: string, description: "The one that it serves, if collectors have regions."}
              lines: {type: integer, format: int64}
              members:
                type: array
                items:
                  type: object
                  required: [name, state]
                  properties:
                    name: {type: string}
                    host: {type: string}
                    region: {type: string}
                    state: {type: string, enum: [seated, doubtful, leaving, quarantined, revoked]}
        next: {type: string}
    Revocation:
      type: object
      required: [role, name]
      properties:
        role: {type: string, enum: [collector, reader, responder, editor, operator]}
        name: {type: string}
        reason: {type: string}
        accept_blind_lines: {type: integer, format: int64}
    Renewal:
      type: object
      required: [certificates]
      properties:
        certificates: {type: array, minItems: 1, maxItems: 64, items: {type: string, description: "A node's cert.pem."}}
        dry_run: {type: boolean}
        skip_joined: {type: boolean, description: "Pass over collectors that have joined with a token, whose keys no renewal ends. Without it, they are refused."}
    Membership:
      type: object
      required: [action, index]
      properties:
        action: {type: string, enum: [add, promote, remove, set-site]}
        index: {type: integer, format: int64}
        address: {type: string, description: "Needed to add one. Otherwise it must be that of the index, if it is given."}
        site: {type: string, description: "For add and set-site. It may also follow the address, as HOST:PORT@SITE. Without one, set-site takes the site away."}
        merger: {type: boolean, description: "For add: the aggregator is to have no log."}
        notice: {type: string, description: "For remove: the root key's signature, which `quorvet admin remove-aggregator` adds if only one voter is left. Without it, that one convinces collectors and readers only if the leaver is up, and signs too."}
    Retention:
      type: object
      required: [windows]
      properties:
        windows: {type: integer, format: int64, description: "0 keeps all."}
