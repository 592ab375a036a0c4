# Configuration of one gonogo station. Install it as /etc/gonogo/node.yaml, and test it with
# "gonogo node check". Commented-out keys show their defaults or an example.
# Relative paths are relative to this file. A change here needs a restart.

# The name of this station, or of this control centre, in the fleet file.
station: "alder"

# The same file at every station. SIGHUP reloads it, together with the key.
fleet_file: fleet.csv

# From "gonogo keygen". It must have mode 0600.
key_file: station.key

# A local disk that honours fsync. Never share it or restore it from a block-level snapshot.
data_directory: /var/lib/gonogo

# The UDP address to bind. The default is the port of this station's address in the fleet file, on
# all interfaces. Set it if a NAT router forwards to another port, or to bind one interface.
#listen_address: 192.168.1.10:7400

# The network interface of the backup link, if the fleet file gives this station one. Its socket
# takes the port of backup_address, or else that of the primary link.
#backup_interface: wwan0
#backup_listen_address: 192.168.2.10:7400

# The station does not vote YES while its clock is further than this from its peers' clocks.
# Use the same value at every station.
#max_clock_error: 400ms

# The station joins no decision with a higher split bound.
#risk_ceiling: 0.1

# The split bound of a request that gives no rounds, max_risk or deadline.
#default_risk: 0.01

# Older decisions are deleted, and reported as expired.
#retention_days: 90

# The time from the end of the execution window to the unconfirmed alarm. Allow for the slowest
# equipment, and use the same value at every station.
#confirm_timeout: 10s

# With signers, the node takes signed fleet files from the network, and refuses unsigned ones.
#publishing:
#  # From "gonogo keygen --signing".
#  signers: [<64 hexadecimal digits>, <64 hexadecimal digits>]
#  # The node starts with no fleet file of a lower serial number.
#  min_serial: 12
#  # A node with no usable fleet file fetches one from this relay or centre.
#  relay_address: 192.0.2.10:7400
#  relay_key: <64 hexadecimal digits>

api:
  # Any address but loopback needs both TLS files.
  listen_address: 127.0.0.1:7480

  # The bearer token named "default", which has every scope. It is generated with mode 0600 if
  # absent. SIGHUP reloads it.
  #token_file: /var/lib/gonogo/api.token

  # Named tokens with fewer scopes, from "gonogo token create". It may be absent. SIGHUP reloads it.
  #tokens_file: tokens.yaml

  # PEM files. SIGHUP reloads them.
  #tls_certificate_file: api.crt
  #tls_key_file: api.key

  # Serves /debug/pprof/ on loopback without a token. Stack dumps can reveal a live threshold,
  # so leave it off on a station in service.
  #enable_pprof: false

# At a control centre: serves IEC 60870-5-104 masters. See docs/integrating/scada.md.
#scada_file: scada.yaml

log:
  # debug, info, warn or error. Only debug logs every decision.
  level: info
  # text or json, on standard error.
  format: text
