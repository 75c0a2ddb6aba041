package liveplant

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"strconv"
	"time"
)

// MeterURL returns where a plant's BMC, which is at an address, has a node's meter.
func MeterURL(address string, node int) string {
	return fmt.Sprintf("http://%s/redfish/v1/Chassis/%d/Sensors/TotalPower", address, node)
}

// ServeMeters serves the nodes' own meters by Redfish until ctx ends, as one BMC with a chassis
// for each node. It listens only on this machine's loopback, and returns its address.
func (p *Plant) ServeMeters(ctx context.Context) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /redfish/v1/{$}", func(w http.ResponseWriter, r *http.Request) {
		writeResource(w, r, map[string]any{"@odata.type": "#ServiceRoot.v1_5_0.ServiceRoot", "Id": "RootService", "Name": "Simulated BMC"})
	})
	routes.HandleFunc("GET /redfish/v1/Chassis/{node}/Sensors/TotalPower", p.serveMeter)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It ends only by that Close.
	return listener.Addr().String(), nil
}

func (p *Plant) serveMeter(w http.ResponseWriter, r *http.Request) {
	node, err := strconv.Atoi(r.PathValue("node"))
	if err != nil || node < p.first || node >= p.first+len(p.nodes) {
		http.NotFound(w, r)
		return
	}
	p.mu.Lock()
	watts := p.nodes[node-p.first].ReadMeter()
	p.mu.Unlock()
	sensor := map[string]any{
		"@odata.type": "#Sensor.v1_11_0.Sensor", "Id": "TotalPower", "Name": "Power of the chassis",
		"ReadingType": "Power", "ReadingUnits": "W", "Reading": watts,
	}
	if math.IsNaN(watts) {
		sensor["Reading"] = nil
	}
	writeResource(w, r, sensor)
}

func writeResource(w http.ResponseWriter, r *http.Request, properties map[string]any) {
	properties["@odata.id"] = r.URL.Path
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(properties) // A reader that has gone needs no answer.
}
