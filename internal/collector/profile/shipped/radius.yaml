# RADIUS accounting, with the names of FreeRADIUS's dictionaries for RFC 2866 and RFC 4679.
version: 1
metrics:
  # These start again with each session.
  "Acct-{In,Out}put-{Octets,Packets}": {measures: traffic, kind: counter}
  "{Actual,Attainable}-Data-Rate-{Up,Down}stream": {kind: gauge, bad: low}

  # A modem that is shut down hangs up, and so does one that hears nothing. One that is unplugged only loses its carrier, as a cut line does.
  Acct-Terminate-Cause:
    measures: cause
    states: {User-Request: 1, Lost-Carrier: 2}
    causes: {hangup: [1], signal: [2]}

  # A session also ends at a timeout, or when its subscriber hangs up, so an end is no fault by itself.
  "Acct-{Status-Type,Session-Time,Delay-Time,Authentic,Link-Count,{In,Out}put-Gigawords}": &ignored {ignore: true}
  "{Minimum,Maximum}-Data-Rate-{Up,Down}stream{,-Low-Power}": *ignored
  "{{Maximum,Actual}-Interleaving-Delay-{Up,Down}stream, Access-Loop-Encapsulation, NAS-Port, NAS-Port-Type}": *ignored
