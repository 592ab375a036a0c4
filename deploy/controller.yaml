# Configuration of gonogo-controller. docs/integrating/controller.md and modbus.md describe every key.
api: 127.0.0.1:7480
token_file: controller.token
directory: /var/lib/gonogo-controller

# The points below are those of examples/modbus_breakers.py. Addresses count from 0.
equipment:
  Q1:                                   # a breaker with pulsed coils and two auxiliary contacts
    modbus:
      address: 127.0.0.1:5020
      unit: 1
      ready:
        - {discrete_input: 2, value: 1}
      positions:
        open:
          command: {coil: 0, value: 1, pulse: 200ms}
          status: [{discrete_input: 0, value: 1}, {discrete_input: 1, value: 0}]
        closed:
          command: {coil: 1, value: 1, pulse: 200ms}
          status: [{discrete_input: 0, value: 0}, {discrete_input: 1, value: 1}]
  Q8:                                   # an earthing switch with a command word and a status word
    operate_timeout: 8s
    modbus:
      address: 127.0.0.1:5020
      unit: 2
      positions:
        open:
          command: {holding_register: 0, value: 1}
          status: [{input_register: 0, mask: 0x3, value: 1}]
        closed:
          command: {holding_register: 0, value: 2}
          status: [{input_register: 0, mask: 0x3, value: 2}]

# members has every station with a part in the action, this one included. Any other group gets a no.
actions:
  close tie 14:
    members: [north, east]
    set: {Q1: closed}
    require: {Q8: open}
  open tie 14:
    members: [north, east]
    set: {Q1: open}
  earth tie 14:
    members: [north, east]
    set: {Q8: closed}
    require: {Q1: open}
  unearth tie 14:
    members: [north, east]
    set: {Q8: open}
