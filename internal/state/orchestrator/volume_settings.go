package orchestrator

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
)

// This file divides a service's spec into settings, which volume_exchanges.go compares. A setting is one field of the spec or of its parts. Its key is
// its path, in which a variable or a label counts by its name, and an element of any other list by its index.

// maxSettingCount bounds what a volume stores about a removed service.
const maxSettingCount = 2048

// settingHash has the hash of a setting's key in its upper half, and that of its value, which is not 0, in the lower one.
// VolumeRecord.last_settings stores these.
type settingHash = uint64

// settingList is sorted, and has one hash for each key.
type settingList []settingHash

func getSettingKey(hash settingHash) uint32 { return uint32(hash >> 32) }

// getSetting returns the hash of the setting with key. Its lower half is 0 if the spec omits that setting.
func (l settingList) getSetting(key uint32) settingHash {
	omitted := settingHash(key) << 32
	if index, _ := slices.BinarySearch(l, omitted); index < len(l) && getSettingKey(l[index]) == key {
		return l[index]
	}
	return omitted
}

// listDifferentKeys returns the sorted keys of the settings in which l and other differ.
func (l settingList) listDifferentKeys(other settingList) (keys []uint32) {
	for len(l) > 0 || len(other) > 0 {
		switch {
		case len(other) == 0 || len(l) > 0 && l[0] < other[0]:
			keys, l = append(keys, getSettingKey(l[0])), l[1:]
		case len(l) == 0 || other[0] < l[0]:
			keys, other = append(keys, getSettingKey(other[0])), other[1:]
		default:
			l, other = l[1:], other[1:]
		}
	}
	return slices.Compact(keys)
}

// specSettings holds the settings of one spec.
type specSettings struct {
	hashes settingList
	// texts has the encoded value of each element of hashes, except for the image.
	texts []string
}

// getText returns the encoded value of the setting with key, or "".
func (s specSettings) getText(key uint32) string {
	if index, found := slices.BinarySearch(s.hashes, s.hashes.getSetting(key)); found {
		return s.texts[index]
	}
	return ""
}

// listSettings returns the settings of service, and the cost of that in the units of maxAdmissionCost.
func listSettings(service *api.ServiceSpec) (result specSettings, cost int) {
	var collector settingCollector
	encoded := api.Encode(service)
	collector.addMessage(hashOffset, encoded, string(encoded), serviceFields)
	settings := collector.settings
	slices.SortStableFunc(settings, func(a, b setting) int { return cmp.Compare(a.hash, b.hash) })
	settings = slices.CompactFunc(settings, func(a, b setting) bool { return getSettingKey(a.hash) == getSettingKey(b.hash) })
	for _, entry := range settings[:min(len(settings), maxSettingCount)] {
		result.hashes, result.texts = append(result.hashes, entry.hash), append(result.texts, entry.text)
	}
	return result, registrationCost + 8*len(collector.settings) + len(encoded)>>4
}

type setting struct {
	hash settingHash
	text string
}

type settingCollector struct{ settings []setting }

// The parameters of 64-bit FNV-1a. A collision can only affect the services of the key that has chosen the specs.
const hashOffset, hashPrime uint64 = 14695981039346656037, 1099511628211

func extendHash(hash uint64, text string) uint64 {
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * hashPrime
	}
	return extendHashByNumber(hash, uint64(len(text)))
}

func extendHashByNumber(hash, number uint64) uint64 {
	hash = (hash ^ number) * hashPrime
	return (hash ^ hash>>32) * hashPrime
}

// fieldKind says how a field of the spec becomes settings.
type fieldKind uint8

const (
	// fieldPlain is one setting for each element.
	fieldPlain fieldKind = iota
	// fieldOmitted is what a deploy may take from the cluster instead of the stack file. The image's digest is omitted too.
	fieldOmitted
	fieldImage
	fieldVariable
	fieldLabel
	fieldMessage
)

// settingField describes one field of a message of api/spec.proto. children describes the fields of a fieldMessage.
type settingField struct {
	kind     fieldKind
	children settingFields
}

// settingFields has the fields of a message that are not fieldPlain, by their numbers.
type settingFields map[protowire.Number]settingField

var (
	// labels, replicas, task and placement.
	serviceFields = settingFields{3: {kind: fieldLabel}, 5: {kind: fieldOmitted}, 6: {fieldMessage, taskFields}, 7: {fieldMessage, placementFields}}
	// image_platforms.
	placementFields = settingFields{4: {kind: fieldOmitted}}
	// image, env, secrets, force_update, container and networks.
	taskFields = settingFields{
		1: {kind: fieldImage}, 3: {kind: fieldVariable}, 5: {fieldMessage, secretFields}, 12: {kind: fieldOmitted}, 17: {fieldMessage, containerFields}, 18: {kind: fieldMessage},
	}
	// version and digest.
	secretFields = settingFields{3: {kind: fieldOmitted}, 4: {kind: fieldOmitted}}
	// labels, mounts and configs.
	containerFields = settingFields{4: {kind: fieldLabel}, 16: {kind: fieldMessage}, 17: {kind: fieldMessage}}
)

func hashSetting(path uint64, text string) settingHash {
	return path>>32<<32 | extendHash(hashOffset, text)>>32 | 1
}

func (c *settingCollector) addSetting(path uint64, text string) {
	c.settings = append(c.settings, setting{hashSetting(path, text), text})
}

// addMessage adds the settings of the valid message encoded, which has path and fields. encodedText equals encoded.
func (c *settingCollector) addMessage(path uint64, encoded []byte, encodedText string, fields settingFields) {
	var previousNumber protowire.Number
	for start, index := 0, uint64(0); start < len(encoded); index++ {
		number, wireType, tagSize := protowire.ConsumeTag(encoded[start:])
		valueStart := start + tagSize
		end := valueStart + protowire.ConsumeFieldValue(number, wireType, encoded[valueStart:])
		if wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(encoded[valueStart:])
			valueStart = end - len(value)
		}
		if number != previousNumber {
			previousNumber, index = number, 0
		}
		fieldPath, value, text := extendHashByNumber(path, uint64(number)), encoded[valueStart:end], encodedText[valueStart:end]
		switch field := fields[number]; field.kind {
		case fieldPlain:
			c.addSetting(extendHashByNumber(fieldPath, index), text)
		case fieldOmitted:
		case fieldImage:
			image, _, _ := strings.Cut(text, "@")
			// A service is often named after its image, and no rename changes that, so these have no text.
			c.settings = append(c.settings, setting{hash: hashSetting(fieldPath, image)},
				setting{hash: hashSetting(extendHashByNumber(fieldPath, 0), (&api.TaskSpec{Image: image}).GetRepository())})
		case fieldVariable:
			name, _, _ := strings.Cut(text, "=")
			c.addSetting(extendHash(fieldPath, name), text)
		case fieldLabel:
			// The key is the first field, and is not empty.
			_, _, keySize := protowire.ConsumeField(value)
			c.addSetting(extendHash(fieldPath, text[:max(keySize, 0)]), text)
		case fieldMessage:
			c.addMessage(extendHashByNumber(fieldPath, index), value, text, field.children)
		}
		start = end
	}
}
