package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestEquipmentReportAtEveryLimitReachesItsHandler(t *testing.T) {
	var report client.EquipmentReport
	var members []string
	for index := range 64 {
		members = append(members, fmt.Sprintf("%0128d", index))
	}
	text := strings.Repeat("x", 256)
	for index := range 1000 {
		report.Actions = append(report.Actions, client.ActionTemplate{
			Action: fmt.Sprintf("%0256d", index), Members: members, Description: text, InPosition: true, LastFailure: &client.Failure{Decision: text[:24], Cause: text},
		})
	}
	for index := range 500 {
		report.Devices = append(report.Devices, client.DeviceState{Name: fmt.Sprintf("%0256d", index), Position: text, NotReady: text, Fault: text})
	}
	body, err := json.Marshal(report)
	require.NoError(t, err)
	// The scripted station holds no equipment, which only the handler finds.
	require.Contains(t, string(sendRaw(t, apitest.Start(t), http.MethodPost, "/v1/equipment", string(body)).body), "this node has no equipment")
}
