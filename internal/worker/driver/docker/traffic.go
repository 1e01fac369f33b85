package docker

import "github.com/quorate/quorate/internal/worker/driver"

var _ driver.TrafficReader = (*Driver)(nil)

// ReadTraffic implements driver.TrafficReader. The engine's statistics cover only the interfaces that it has created.
func (d *Driver) ReadTraffic() (tasks []driver.TaskTraffic, _ error) {
	if d.router == nil {
		return nil, nil
	}
	counters, err := d.router.ReadTraffic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for taskID, traffic := range counters {
		if t := d.tasks[taskID]; t != nil {
			tasks = append(tasks, driver.TaskTraffic{Identity: t.getIdentity(), ReceivedBytes: traffic.ReceivedBytes, TransmittedBytes: traffic.TransmittedBytes})
		}
	}
	return tasks, err
}
