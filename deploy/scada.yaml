# A control centre's IEC 60870-5-104 server. Name this file in scada_file of its node.yaml. docs/integrating/scada.md describes every key.
listen_address: 127.0.0.1:2404
common_address: 1
# tls: {certificate_file: scada.crt, key_file: scada.key, client_ca_file: masters.crt}

masters:
  - {name: control-room, address: 127.0.0.1, can_operate: true}

actions:
  - {action: close tie 14, members: [north, east], command: 1001, value: on, state: 2001, vote_time: 3s}
  - {action: open tie 14, members: [north, east], command: 1001, value: off, state: 2002, vote_time: 3s, priority: urgent}

alarms:
  split: 3001
  failed: 3002
  unconfirmed: 3003
  device_unreadable: 3004
