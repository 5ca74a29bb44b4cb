package adminserver

import (
	"cmp"
	"encoding"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// requestBodies has a value of the body of each path whose handler in release 0.5.0 refuses unknown fields.
var requestBodies = map[string]any{
	adminapi.ActivatePath: adminapi.EmptyBody{}, adminapi.ConfigurationPath: adminapi.DocumentRequest{}, adminapi.FaultsPath: faultapi.Settings{},
	adminapi.FencePath: replica.FenceRequest{}, adminapi.FoundingPath: adminapi.FoundingRequest{}, adminapi.GatewayFaultsPath: faultapi.GatewayFaults{},
	adminapi.MembersPath: topology.Layout{}, adminapi.MovePath: adminapi.MoveRequest{}, adminapi.MoveStepPath: kv.MoveStep{},
	adminapi.OfferPath: adminapi.DocumentRequest{}, adminapi.OriginPath: replica.OriginRequest{}, adminapi.PreparePath: adminapi.PrepareRequest{},
	adminapi.QuorumPath: adminapi.QuorumRequest{}, adminapi.RebalancePath: adminapi.EmptyBody{},
	adminapi.ReleaseStopPath: adminapi.ReleaseStopRequest{}, adminapi.RestartMarkPath: adminapi.RestartMark{}, adminapi.StartEpochPath: adminapi.EpochStart{},
	adminapi.StopPath: adminapi.EmptyBody{}, adminapi.TransferPath: adminapi.TransferRequest{},
}

// collectJSONFields adds the dotted name of each field below valueType, and whether its zero value is omitted.
func collectJSONFields(fields map[string]bool, prefix string, valueType reflect.Type) {
	if pointer := reflect.PointerTo(valueType); pointer.Implements(reflect.TypeFor[json.Marshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextMarshaler]()) {
		return
	}
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collectJSONFields(fields, prefix, valueType.Elem())
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(valueType) {
			name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if field.IsExported() && !field.Anonymous && name != "-" {
				name = prefix + "." + cmp.Or(name, field.Name)
				fields[name] = strings.Contains(options, "omitzero") || strings.Contains(options, "omitempty") && field.Type.Kind() != reflect.Struct
				collectJSONFields(fields, name, field.Type)
			}
		}
	default:
	}
}

// The file holds the result of collectJSONFields in the source of release 0.5.0.
func TestRequestBodiesHaveNoFieldThatThePreviousReleaseRefuses(t *testing.T) {
	// A sender sets these only in a request that release 0.5.0 could not execute.
	conditionalFields := []string{
		adminapi.MoveStepPath + ".Timestamp", adminapi.MoveStepPath + ".Rate", adminapi.MovePath + ".max_copy_duration_ns",
		adminapi.MoveStepPath + ".HasPinnedIDs", adminapi.GatewayFaultsPath + ".cut_machines",
	}
	data, err := os.ReadFile("testdata/request-fields-0.5.0.txt")
	require.NoError(t, err)
	releasedFields, fields := strings.Fields(string(data)), map[string]bool{}
	for path, body := range requestBodies {
		collectJSONFields(fields, path, reflect.TypeOf(body))
	}
	for name, isOmitted := range fields {
		if !slices.Contains(releasedFields, name) {
			require.Contains(t, conditionalFields, name, "release 0.5.0 refuses this field")
			require.True(t, isOmitted, "the zero value of %s must be omitted", name)
		}
	}
	for _, name := range releasedFields {
		if !strings.HasPrefix(name, "/v1/members/relay.") { // Its sender accepts a node without that route.
			require.Contains(t, fields, name, "release 0.5.0 sends this field")
		}
	}
}
