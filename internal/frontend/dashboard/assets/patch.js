// @ts-check
// Updates the document in place. An element that is replaced or moved loses the focus, and replaced text its selection.

/**
 * Returns the children by identity: the "data-key" or ID, or else the node name, and the count of equal ones before it.
 * @param {Iterable<ChildNode>} children
 */
function indexChildren(children) {
  /** @type {Map<string, ChildNode>} */
  const childrenByKey = new Map();
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const child of children) {
    const name = `${child.nodeName} ${child instanceof HTMLElement ? child.dataset.key ?? child.id : ""}`;
    const count = counts.get(name) ?? 0;
    counts.set(name, count + 1);
    childrenByKey.set(`${count} ${name}`, child);
  }
  return childrenByKey;
}

/**
 * @param {ChildNode} current
 * @param {ChildNode} next
 */
function patchNode(current, next) {
  if (!(current instanceof Element && next instanceof Element)) {
    if (current.nodeValue !== next.nodeValue) current.nodeValue = next.nodeValue;
    return;
  }
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  patchChildren(current, [...next.childNodes]);
}

/**
 * Makes the children of parent equal to nextChildren. A keyed child that holds the focus is never moved. If it is not
 * among nextChildren, it stays with the class "outdated" until the focus has left it.
 * @param {Element} parent
 * @param {ChildNode[]} nextChildren
 */
export function patchChildren(parent, nextChildren) {
  const currentChildren = [...parent.childNodes];
  const unmatched = indexChildren(currentChildren);
  const children = [...indexChildren(nextChildren)].map(([key, next]) => {
    const current = unmatched.get(key);
    if (!current) return next;
    unmatched.delete(key);
    patchNode(current, next);
    return current;
  });
  const focused = currentChildren.find((child) => child.contains(document.activeElement));
  for (const child of unmatched.values()) {
    if (child === focused && child instanceof HTMLElement && child.dataset.key !== undefined) {
      child.classList.add("outdated");
      children.splice(currentChildren.indexOf(child), 0, child);
    } else {
      child.remove();
    }
  }
  /** @type {ChildNode | null} */
  let successor = null;
  for (const child of children.reverse()) {
    if (child !== focused && (child.parentNode !== parent || child.nextSibling !== successor)) parent.insertBefore(child, successor);
    successor = child;
  }
}
