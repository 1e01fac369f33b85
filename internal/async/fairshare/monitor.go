package fairshare

import (
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"
)

// OtherKeys stands for the throttled keys beyond those that a Monitor names.
const OtherKeys = "other"

// Resource names what is shared, and to whom throttling is reported.
type Resource struct {
	// Name identifies the resource, whose keys must have one type. It is a label such as "query_time".
	Name string
	// Monitor may be nil.
	Monitor *Monitor
}

// Monitor logs and counts the keys that are throttled. It is safe for concurrent use.
type Monitor struct {
	logger *slog.Logger

	mutex sync.Mutex
	// records is indexed by the name of the resource, and then by the key.
	records map[string]map[any]*record
}

type record struct {
	count                 uint64
	throttledAt, loggedAt time.Time
}

// Throttling is how often a key has been throttled on a resource.
type Throttling struct {
	Resource, Key string
	Count         uint64
}

// NewMonitor returns a Monitor that writes warnings to logger.
func NewMonitor(logger *slog.Logger) *Monitor {
	return &Monitor{logger: logger, records: map[string]map[any]*record{}}
}

// NewResource returns the resource with name whose throttling m records. m may be nil.
func (m *Monitor) NewResource(name string) Resource { return Resource{Name: name, Monitor: m} }

// RecordThrottling reports that key has been delayed or refused. key is comparable, and fmt.Sprint names it.
func (r Resource) RecordThrottling(key any) {
	if r.Monitor != nil && r.Monitor.countThrottling(r.Name, key, time.Now()) {
		r.Monitor.logger.Warn("a key exceeds its share, and is throttled", "resource", r.Name, "key", fmt.Sprint(key))
	}
}

func (m *Monitor) countThrottling(resource string, key any, now time.Time) (mustLog bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	records := m.records[resource]
	if records == nil {
		records = map[any]*record{}
		m.records[resource] = records
	}
	if records[key] == nil {
		deleteExpiredRecords(records, now)
		if len(records) >= maxRecordsPerResource {
			key = OtherKeys
		}
	}
	if records[key] == nil {
		records[key] = &record{}
	}
	counted := records[key]
	counted.count++
	counted.throttledAt = now
	mustLog = now.Sub(counted.loggedAt) >= logInterval
	if mustLog {
		counted.loggedAt = now
	}
	return mustLog
}

func deleteExpiredRecords(records map[any]*record, now time.Time) {
	maps.DeleteFunc(records, func(_ any, counted *record) bool { return now.Sub(counted.throttledAt) > recordLifetime })
}

// ListThrottling returns the keys that have been throttled recently, in any order.
func (m *Monitor) ListThrottling() (listed []Throttling) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for resource, records := range m.records {
		deleteExpiredRecords(records, time.Now())
		for key, counted := range records {
			listed = append(listed, Throttling{Resource: resource, Key: fmt.Sprint(key), Count: counted.count})
		}
	}
	return listed
}
