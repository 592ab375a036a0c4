module github.com/pelham-grid/gonogo/controller

go 1.26.8

require (
	github.com/gofrs/flock v0.13.2
	github.com/grid-x/modbus v1.5.1
	github.com/otfabric/go-iec104 v0.3.0
	github.com/pelham-grid/gonogo/client v0.0.0
	github.com/stretchr/testify v1.12.1
	go.yaml.in/yaml/v3 v3.0.6
	golang.org/x/sync v0.25.0
	golang.org/x/sys v0.49.0
	golang.org/x/text v0.45.0
)

require github.com/grid-x/serial v0.0.0-20211107191517-583c7356b3aa // indirect

replace github.com/pelham-grid/gonogo/client => ../client
