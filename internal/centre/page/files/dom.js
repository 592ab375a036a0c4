export const getElement = (id) => document.getElementById(id);

// describe returns a description of an element. Strings become text, so no user's text is parsed as markup.
export const describe = (tag, attributes, ...children) => ({ tag, attributes: attributes ?? {}, children });

export const describeButton = (label, onclick, attributes) => describe("button", { type: "button", onclick, ...attributes }, label);

// removeBidiControls marks the characters that would reorder a text, so that "21" cannot read as "12".
const removeBidiControls = (text) => String(text).replace(/\p{Bidi_Control}/gu, "\ufffd");

// render makes the children of parent match descriptions. It keeps the elements that remain, by their
// key attribute or else their position, so that focus and a click in progress survive a refresh.
export function render(parent, ...descriptions) {
  const reusable = new Map([...parent.childNodes].map((node) => [node.renderKey, node]));
  const nodes = descriptions.flat(Infinity).flatMap((description, index) => {
    if (!description) return [];
    const key = `${description.tag ?? "text"} ${description.attributes?.key ?? index}`;
    const node = reusable.get(key) ?? (description.tag ? document.createElementNS(parent.namespaceURI, description.tag) : new Text());
    reusable.delete(key);
    node.renderKey = key;
    if (description.tag) updateElement(node, description);
    else if (node.data !== removeBidiControls(description)) node.data = removeBidiControls(description);
    return [node];
  });
  const kept = new Set(nodes);
  for (const node of [...parent.childNodes]) if (!kept.has(node)) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function updateElement(element, { attributes, children }) {
  const previous = element.renderedAttributes ?? {};
  for (const name of Object.keys({ ...previous, ...attributes })) {
    const value = attributes[name];
    if (name === "key" || value === previous[name]) continue;
    if (name.startsWith("on")) element[name] = value;
    else if (value === undefined || value === false) element.removeAttribute(name);
    else element.setAttribute(name, value === true ? "" : value);
  }
  element.renderedAttributes = attributes;
  render(element, children);
}

export function handleSubmit(id, handle) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    handle();
  };
}

// revealElement scrolls to an element that a click has just filled, and moves the focus there.
export function revealElement(id) {
  getElement(id).scrollIntoView({ block: "nearest" });
  getElement(id).focus({ preventScroll: true });
}

const messageLifetimeMs = 8000;
let messageTimer;

// showMessage keeps an error until the next message, a click on it, or Escape.
export function showMessage(text, isError = false) {
  const message = Object.assign(getElement("message"), { textContent: removeBidiControls(text), className: isError ? "error" : "", onclick: () => showMessage("") });
  clearTimeout(messageTimer);
  if (!isError) messageTimer = setTimeout(() => { message.textContent = ""; }, messageLifetimeMs);
}
