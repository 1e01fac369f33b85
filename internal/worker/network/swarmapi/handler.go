package swarmapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	apiVersion    = "1.44"
	minAPIVersion = "1.24"
	// AgeHeader is the response header with the seconds since the view was last known to be current.
	AgeHeader = "Quorate-View-Age"
)

var versionPrefixPattern = regexp.MustCompile(`^/v1\.\d+/`)

// listing is a path that returns an array. visit calls add for each object that passes the filters.
type listing struct {
	filterNames []string
	visit       func(view *objects, selected filters, add func(object any))
}

var listings = map[string]listing{
	"/services": {[]string{"label", "name"}, visitServices},
	"/tasks":    {[]string{"desired-state", "label", "name", "service"}, visitTasks},
	"/networks": {[]string{"label", "name", "scope"}, visitNetworks},
	"/nodes":    {[]string{"label", "name"}, visitNodes},
}

type handler struct {
	directory Directory

	mutex sync.Mutex
	// file stays open while view is its content, so that no later file gets its inode.
	file *os.File
	view *objects
}

// NewHandler returns the API for the view in directory. It serves the last stored view, however old that is: Traefik drops the
// routes of a service whose tasks it cannot list.
func NewHandler(directory Directory) http.Handler { return &handler{directory: directory} }

func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Api-Version", apiVersion)
	response.Header().Set("Ostype", "linux")
	response.Header().Set("Content-Type", "application/json")
	path := versionPrefixPattern.ReplaceAllString(request.URL.Path, "/")
	listed, isListing := listings[path]
	nodeID, isNode := strings.CutPrefix(path, "/nodes/")
	switch {
	case request.Method != http.MethodGet && (request.Method != http.MethodHead || path != "/_ping"):
		response.Header().Set("Allow", http.MethodGet)
		writeError(response, http.StatusMethodNotAllowed, "this API is read-only, and the method %s is not allowed", request.Method)
	case path == "/_ping":
		response.Header().Set("Content-Type", "text/plain")
		_, _ = io.WriteString(response, "OK")
	case path == "/version":
		writeJSON(response, map[string]string{"ApiVersion": apiVersion, "MinAPIVersion": minAPIVersion, "Version": "quorate-" + buildinfo.GetVersion(), "Os": "linux"})
	case isListing:
		h.serveListing(response, request, listed)
	case isNode:
		h.serveNode(response, request, nodeID)
	default:
		writeError(response, http.StatusNotFound, "the path %s is not supported, expected /_ping, /version, /services, /tasks, /networks or /nodes", path)
	}
}

// writeJSON ignores the error of a client that has disconnected.
func writeJSON(response io.Writer, value any) { _ = json.NewEncoder(response).Encode(value) }

func writeError(response http.ResponseWriter, status int, format string, arguments ...any) {
	response.WriteHeader(status)
	writeJSON(response, map[string]string{"message": fmt.Sprintf(format, arguments...)})
}

// serveListing encodes one object at a time, so that a large response needs no memory.
func (h *handler) serveListing(response http.ResponseWriter, request *http.Request, listed listing) {
	selected, err := parseFilters(request.URL.Query().Get("filters"), listed.filterNames...)
	if err != nil {
		writeError(response, http.StatusBadRequest, "%v", err)
		return
	}
	view := h.waitForView(response, request)
	if view == nil {
		return
	}
	separator := ""
	_, _ = io.WriteString(response, "[")
	listed.visit(view, selected, func(object any) {
		_, _ = io.WriteString(response, separator)
		writeJSON(response, object)
		separator = ","
	})
	_, _ = io.WriteString(response, "]\n")
}

func (h *handler) serveNode(response http.ResponseWriter, request *http.Request, id string) {
	if view := h.waitForView(response, request); view != nil && view.nodesByID[id] != nil {
		writeJSON(response, view.nodesByID[id])
	} else if view != nil {
		writeError(response, http.StatusNotFound, "node %s has no task on the networks of this task", id)
	}
}

// waitForView returns nil after it has written an error. An empty view would instead remove all routes and targets.
func (h *handler) waitForView(response http.ResponseWriter, request *http.Request) (view *objects) {
	ctx, cancel := context.WithTimeout(request.Context(), firstViewTimeout)
	defer cancel()
	var err error
	if wait.Until(ctx, firstViewPollInterval, func() bool { view, err = h.loadView(); return view != nil }) != nil {
		writeError(response, http.StatusServiceUnavailable, "the worker has not read a view from its managers yet: %v", err)
		return nil
	}
	response.Header().Set(AgeHeader, strconv.Itoa(int(h.directory.GetViewAge().Seconds())))
	return view
}

// loadView returns the newest view that it has been able to read.
func (h *handler) loadView() (*objects, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current, err := os.Stat(h.directory.getViewPath())
	if loaded, _ := h.file.Stat(); err != nil || os.SameFile(current, loaded) {
		return h.view, err
	}
	file, err := os.Open(h.directory.getViewPath())
	if err != nil {
		return h.view, err
	}
	view := &workerpb.SwarmView{}
	encoded, err := io.ReadAll(file)
	if err == nil {
		err = view.UnmarshalVT(encoded)
	}
	if err == nil {
		h.file, h.view, file = file, convertView(view), h.file
	}
	_ = file.Close()
	return h.view, err
}

func visitServices(view *objects, selected filters, add func(any)) {
	for _, s := range view.services {
		if selected.matchesAny("name", s.Spec.Name, strings.HasPrefix) && selected.matchesLabels(s.Spec.Labels) {
			add(&s.Service)
		}
	}
}

// visitTasks applies the filter "label" to the labels of the service, as Swarm does.
func visitTasks(view *objects, selected filters, add func(any)) {
	services := view.services
	if references := selected["service"]; len(references) > 0 {
		services = nil
		for _, reference := range references {
			if s := view.servicesByReference[reference]; s != nil && !slices.Contains(services, s) {
				services = append(services, s)
			}
		}
	}
	for _, s := range services {
		if !selected.matchesLabels(s.Spec.Labels) {
			continue
		}
		for _, task := range s.tasks {
			instance := task.NodeID
			if task.Slot != 0 {
				instance = strconv.Itoa(task.Slot)
			}
			if selected.matchesAny("desired-state", string(task.DesiredState), isEqual) &&
				selected.matchesAny("name", s.Spec.Name+"."+instance+"."+task.ID, strings.HasPrefix) {
				add(task)
			}
		}
	}
}

func visitNetworks(view *objects, selected filters, add func(any)) {
	for _, network := range view.networks {
		if selected.matchesAny("name", network.Name, strings.Contains) && selected.matchesAny("scope", network.Scope, isEqual) &&
			selected.matchesLabels(network.Labels) {
			add(network)
		}
	}
}

func visitNodes(view *objects, selected filters, add func(any)) {
	for _, node := range view.nodes {
		if selected.matchesAny("name", node.Description.Hostname, strings.HasPrefix) && selected.matchesLabels(node.Spec.Labels) {
			add(node)
		}
	}
}
