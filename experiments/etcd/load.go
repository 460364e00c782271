// Command load sends the puts of a trace to Pallas devices or to etcd, open-loop, at rising rates.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"net/url"
	"os"
	"sort"
	"strings"
	"sync"
	"time"
)

const (
	etcdConnectionCount = 4
	stepDuration        = 4 * time.Second
	requestTimeout      = 5 * time.Second
	// Further requests wait in the generator, and that wait counts as latency.
	maxInFlight = 4096
	// The run ends after the first rate whose p99 exceeds this.
	maxP99Milliseconds = 500
)

var rates = []int{1000, 2000, 4000, 6000, 8000, 12000, 16000, 20000, 24000, 32000, 40000, 48000, 64000}

type write struct {
	Device             int
	Collection, ID, Op string
	Value              json.RawMessage
}

// saveFunc returns once the write is durable on a quorum.
type saveFunc func(context.Context, write) error

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func readPuts(path string) (puts []write) {
	for decoder := json.NewDecoder(must(os.Open(path))); decoder.More(); {
		var line write
		if err := decoder.Decode(&line); err != nil {
			log.Fatal(err)
		}
		if line.Op == "put" {
			puts = append(puts, line)
		}
	}
	return puts
}

// sendRequest reads the whole response, and fails unless its HTTP status and any gRPC status mean success.
func sendRequest(transport *http.Transport, request *http.Request) error {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	grpcStatus := response.Header.Get("Grpc-Status") + response.Trailer.Get("Grpc-Status")
	if response.StatusCode != http.StatusOK || (response.ProtoMajor == 2 && grpcStatus != "0") {
		return fmt.Errorf("HTTP status %d, gRPC status %q: %s", response.StatusCode, grpcStatus, body)
	}
	return err
}

// connectEtcd calls the gRPC method KV.Put of the leader, which is the only endpoint.
func connectEtcd(endpoints []string) saveFunc {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	var transports [etcdConnectionCount]http.Transport
	for index := range transports {
		transports[index].Protocols = &protocols
	}
	return func(ctx context.Context, put write) error {
		// A PutRequest has the key in field 1 and the value in field 2. Both are length-delimited (wire type 2).
		var message []byte
		for index, field := range [][]byte{[]byte(put.Collection + "/" + put.ID), put.Value} {
			message = append(message, byte((index+1)<<3|2))
			message = append(binary.AppendUvarint(message, uint64(len(field))), field...)
		}
		frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		target := endpoints[0] + "/etcdserverpb.KV/Put"
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(frame)))
		request.Header.Set("Content-Type", "application/grpc")
		return sendRequest(&transports[put.Device%len(transports)], request)
	}
}

// connectPallas takes one ADDRESS=TOKEN pair for each device.
func connectPallas(devices []string) saveFunc {
	transport := &http.Transport{MaxIdleConnsPerHost: maxInFlight}
	return func(ctx context.Context, put write) error {
		address, token, _ := strings.Cut(devices[put.Device%len(devices)], "=")
		target := fmt.Sprintf("http://%s/v1/records/%s/%s?wait=saved", address, put.Collection, url.PathEscape(put.ID))
		request := must(http.NewRequestWithContext(ctx, http.MethodPut, target, bytes.NewReader(put.Value)))
		request.Header.Set("Authorization", "Bearer "+token)
		return sendRequest(transport, request)
	}
}

// measureRate returns the sorted latencies in milliseconds from the scheduled times, and the saved writes per second.
// A failed write has infinite latency.
func measureRate(save saveFunc, puts []write, rate int) ([]float64, float64) {
	latencies := make([]float64, rate*int(stepDuration.Seconds()))
	slots := make(chan struct{}, maxInFlight)
	var requests sync.WaitGroup
	start := time.Now()
	for index := range latencies {
		scheduled := start.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduled))
		slots <- struct{}{}
		requests.Add(1)
		go func(index int) {
			ctx, cancel := context.WithDeadline(context.Background(), scheduled.Add(requestTimeout))
			defer func() { cancel(); <-slots; requests.Done() }()
			latencies[index] = math.Inf(1)
			if save(ctx, puts[index%len(puts)]) == nil {
				latencies[index] = time.Since(scheduled).Seconds() * 1000
			}
		}(index)
	}
	requests.Wait()
	elapsed := time.Since(start)
	sort.Float64s(latencies)
	return latencies, float64(sort.SearchFloat64s(latencies, math.Inf(1))) / elapsed.Seconds()
}

func main() {
	system := flag.String("system", "pallas", "pallas or etcd; the other arguments are its endpoints")
	trace := flag.String("trace", "", "file from `pallas lab generate`")
	flag.Parse()
	connect := connectPallas
	if *system == "etcd" {
		connect = connectEtcd
	}
	save, puts := connect(flag.Args()), readPuts(*trace)
	for _, rate := range rates {
		latencies, savedRate := measureRate(save, puts, rate)
		p50, p99 := latencies[len(latencies)/2], latencies[len(latencies)*99/100]
		fmt.Printf("%-6s offered %5d/s  saved %5.0f/s  p50 %6.1f ms  p99 %6.1f ms\n", *system, rate, savedRate, p50, p99)
		if p99 > maxP99Milliseconds {
			return
		}
	}
}
