# Configuration of gonogo-controller for an IEC 60870-5-104 outstation. docs/integrating/controller.md and iec104.md describe every key.
api: 127.0.0.1:7480
token_file: controller.token
directory: /var/lib/gonogo-controller

# The addresses below are those of examples/iec104/outstation.py.
equipment:
  Q1:                                   # a breaker with a double point and a double command
    iec104:
      address: 127.0.0.1:2404
      common_address: 1
      ready:
        - {single_point: 201, value: on}  # under remote control
      positions:
        open:
          command: {double_command: 1001, value: off}
          status: [{double_point: 101, value: off}]
        closed:
          command: {double_command: 1001, value: on}
          status: [{double_point: 101, value: on}]
  Q8:                                   # an earthing switch with a single command
    operate_timeout: 8s
    iec104:
      address: 127.0.0.1:2404
      common_address: 1
      positions:
        open:
          command: {single_command: 1002, value: off, pulse: long}
          status: [{double_point: 102, value: off}]
        closed:
          command: {single_command: 1002, value: on, pulse: long}
          status: [{double_point: 102, value: on}]
  line14:                               # a voltage in kV, which actions can only require
    iec104:
      address: 127.0.0.1:2404
      common_address: 1
      positions:
        dead:
          status: [{float_value: 401, max: 0.5}]
        live:
          status: [{float_value: 401, min: 9}]

# members has every station with a part in the action, this one included. Any other group gets a no.
actions:
  close tie 14:
    members: [north, east]
    set: {Q1: closed}
    require: {Q8: open}
  open tie 14:
    members: [north, east]
    set: {Q1: open}
  energize line 14:                     # at the end that feeds it; the other end must not close, and has only require: {Q1: open, Q8: open}
    members: [north, east]
    set: {Q1: closed}
    require: {Q8: open}
    require_before: {line14: dead}
  earth tie 14:
    members: [north, east]
    set: {Q8: closed}
    require: {Q1: open, line14: dead}
  unearth tie 14:
    members: [north, east]
    set: {Q8: open}
