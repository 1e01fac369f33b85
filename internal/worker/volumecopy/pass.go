package volumecopy

import (
	"cmp"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// pass is one comparison of the source's directory with the index.
type pass struct {
	*Sender
	jobs            *jobGroup
	isFirst, isLast bool

	// mutex guards the lists of what follows the walk.
	mutex sync.Mutex
	// linkedFiles holds the entries that have, or whose objects may have, several links.
	linkedFiles map[inodeKey][]fileEntry
	// lateEntries holds the hard links, and the metadata of large files.
	lateEntries []*workerpb.TransferEntry
	directories []directoryEntry
}

type inodeKey struct{ device, inode uint64 }

type directoryEntry struct {
	path string
	node *directoryNode
}

// fileEntry is an entry of the source that is no directory.
type fileEntry struct {
	parent   directoryEntry
	name     string
	node     *fileNode
	fileType uint32
	// stamp is the inode's current one.
	stamp stamp
}

func (e *fileEntry) getPath() string { return joinPath(e.parent.path, e.name) }

// sendTree sends the changes in an order in which none undoes another: content, then links and the metadata of files, and then
// the metadata of directories.
func (p *pass) sendTree() error {
	p.linkedFiles = map[inodeKey][]fileEntry{}
	p.jobs.runJob(func() error { return p.sendDirectory(directoryEntry{".", p.index}) })
	if err := p.jobs.waitForJobs(); err != nil {
		return err
	}
	p.sendLinkedFiles()
	for _, sendNext := range [...]func(){p.sendLateEntries, p.sendDirectoryMetadata} {
		if err := cmp.Or(p.jobs.waitForJobs(), p.frames.writeStep(stepBarrier)); err != nil {
			return err
		}
		sendNext()
	}
	return p.jobs.waitForJobs()
}

// filterError returns nil if a writer may have caused err. The next pass then handles the entry with name.
func (p *pass) filterError(name string, err error) error {
	if !p.isLast && hasVanished(err) {
		return nil
	}
	return annotatePath(name, err)
}

func (p *pass) sendDirectory(directory directoryEntry) error {
	if err := p.updateEntries(directory); err != nil {
		return p.filterError(directory.path, err)
	}
	p.mutex.Lock()
	p.directories = append(p.directories, directory)
	p.mutex.Unlock()
	for names := range slices.Chunk(slices.Collect(maps.Keys(directory.node.files)), namesPerJob) {
		p.jobs.startJob(func() error { return p.sendFiles(directory, names) })
	}
	for name, node := range directory.node.directories {
		p.jobs.startJob(func() error { return p.sendDirectory(directoryEntry{joinPath(directory.path, name), node}) })
	}
	return nil
}

// updateEntries gives the directory's node the entries of the source. The target removes the others, and creates the directories.
func (p *pass) updateEntries(directory directoryEntry) error {
	if err := checkPath(directory.path); err != nil {
		return err
	}
	opened, err := p.root.openInode(p.root.descriptor, directory.path, unix.S_IFDIR, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer closeDescriptor(opened.descriptor)
	node := directory.node
	if node.stamp == makeStamp(&opened.status) {
		return nil
	}
	nextStamp := p.takeStamp(&opened)
	entries, err := listDirectory(opened.descriptor)
	if err != nil {
		return err
	}
	node.stamp = nextStamp
	node.isOutdated.Store(true)
	return p.frames.sendBatch(stepOrdered, func(b *batch) error {
		for _, entry := range node.replaceEntries(directory.path, entries) {
			if err := b.addEntry(entry); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *pass) takeStamp(opened *inode) stamp {
	if !p.trustsStamps || p.isLast {
		return stamp{}
	}
	return opened.takeStamp(p.timestampMargin)
}

// replaceEntries gives n, the node at directory, the listed entries. It returns the removals, followed by the new directories.
func (n *directoryNode) replaceEntries(directory string, listed []fs.DirEntry) (changes []*workerpb.TransferEntry) {
	// A listing can repeat a name that is replaced meanwhile.
	isDirectory := make(map[string]bool, len(listed))
	for _, entry := range listed {
		isDirectory[entry.Name()] = entry.IsDir()
	}
	for name := range n.directories {
		if !isDirectory[name] {
			delete(n.directories, name)
			changes = append(changes, &workerpb.TransferEntry{Path: []byte(joinPath(directory, name))})
		}
	}
	for name := range n.files {
		if isNowDirectory, found := isDirectory[name]; !found || isNowDirectory {
			delete(n.files, name)
			changes = append(changes, &workerpb.TransferEntry{Path: []byte(joinPath(directory, name))})
		}
	}
	for name, isDirectory := range isDirectory {
		if isDirectory && n.directories[name] == nil {
			n.directories[name] = newDirectoryNode()
			changes = append(changes, &workerpb.TransferEntry{Path: []byte(joinPath(directory, name)), Type: unix.S_IFDIR, IsNew: true})
		} else if !isDirectory && n.files[name] == nil {
			n.files[name] = &fileNode{}
		}
	}
	return changes
}

func (p *pass) sendFiles(directory directoryEntry, names []string) error {
	parent, err := openBeneath(p.root.descriptor, directory.path, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return p.filterError(directory.path, err)
	}
	defer closeDescriptor(parent)
	return p.frames.sendBatch(stepParallel, func(b *batch) error {
		for _, name := range names {
			entry := fileEntry{parent: directory, name: name, node: directory.node.files[name]}
			if err := p.visitFile(b, parent, &entry); err != nil {
				if err = p.filterError(entry.getPath(), err); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (p *pass) visitFile(b *batch, parent int, entry *fileEntry) error {
	var status unix.Stat_t
	if err := unix.Fstatat(parent, entry.name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	entry.fileType, entry.stamp = getType(&status), makeStamp(&status)
	switch object := entry.node.object; {
	case entry.fileType == unix.S_IFDIR:
		return errReplaced
	case status.Nlink > 1 || object != nil && object.isLinked:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		key := inodeKey{status.Dev, status.Ino}
		p.linkedFiles[key] = append(p.linkedFiles[key], *entry)
		return nil
	}
	return p.sendFile(b, parent, entry.name, entry, entry.node.object)
}

// linkGroup is the entries of one inode. The first is compared with object, which may be nil, and the others become links to it.
type linkGroup struct {
	entries []fileEntry
	object  *fileObject
}

// sendLinkedFiles gives each inode of the source one object, and each object to at most one inode.
func (p *pass) sendLinkedFiles() {
	groups, isTaken := make([]linkGroup, 0, len(p.linkedFiles)), map[*fileObject]bool{nil: true}
	for _, entries := range p.linkedFiles {
		group := linkGroup{entries: entries}
		if index := slices.IndexFunc(entries, func(entry fileEntry) bool { return !isTaken[entry.node.object] }); index >= 0 {
			entries[0], entries[index] = entries[index], entries[0]
			group.object = entries[0].node.object
			isTaken[group.object] = true
		}
		groups = append(groups, group)
	}
	for chunk := range slices.Chunk(groups, namesPerJob) {
		p.jobs.startJob(func() error {
			return p.frames.sendBatch(stepParallel, func(b *batch) error {
				for _, group := range chunk {
					if err := p.filterError(group.entries[0].getPath(), p.sendLinkGroup(b, group)); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

func (p *pass) sendLinkGroup(b *batch, group linkGroup) error {
	first := &group.entries[0]
	if err := p.sendFile(b, p.root.descriptor, first.getPath(), first, group.object); err != nil {
		return err
	}
	object := first.node.object
	for _, entry := range group.entries[1:] {
		if entry.node.object == object {
			continue
		}
		if err := checkPath(entry.getPath()); err != nil {
			return err
		}
		entry.node.object, object.isLinked = object, true
		entry.parent.node.isOutdated.Store(true)
		p.addLateEntry(&workerpb.TransferEntry{Path: []byte(entry.getPath()), Type: object.fileType, LinkPath: []byte(first.getPath())})
	}
	return nil
}

func (p *pass) addLateEntry(entry *workerpb.TransferEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lateEntries = append(p.lateEntries, entry)
}

func (p *pass) sendLateEntries() {
	p.jobs.runJob(func() error {
		return p.frames.sendBatch(stepParallel, func(b *batch) error {
			for _, entry := range p.lateEntries {
				if err := b.addEntry(entry); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (p *pass) sendDirectoryMetadata() {
	outdated := slices.DeleteFunc(p.directories, func(directory directoryEntry) bool { return !directory.node.isOutdated.Load() })
	for chunk := range slices.Chunk(outdated, namesPerJob) {
		p.jobs.startJob(func() error {
			return p.frames.sendBatch(stepParallel, func(b *batch) error {
				for _, directory := range chunk {
					if err := p.filterError(directory.path, p.addDirectoryMetadata(b, directory)); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

func (p *pass) addDirectoryMetadata(b *batch, directory directoryEntry) error {
	opened, err := p.root.openInode(p.root.descriptor, directory.path, unix.S_IFDIR, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer closeDescriptor(opened.descriptor)
	metadata, err := opened.readMetadata()
	if err != nil {
		return err
	}
	if makeStamp(&opened.status) != directory.node.stamp {
		// The path may lead to another directory than during the walk, and may return to that one.
		directory.node.stamp = stamp{}
	}
	directory.node.isOutdated.Store(false)
	return b.addEntry(&workerpb.TransferEntry{Path: []byte(directory.path), Type: unix.S_IFDIR, Metadata: metadata})
}
