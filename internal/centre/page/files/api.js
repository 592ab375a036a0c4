const tokenKey = "gonogo-token";
// The centre gives up on a member within 10 s.
const requestTimeoutMs = 15000;

export const getToken = () => sessionStorage.getItem(tokenKey);

export function setToken(token) {
  if (token) sessionStorage.setItem(tokenKey, token);
  else sessionStorage.removeItem(tokenKey);
}

const leadByCode = {
  invalid: "The request is not valid",
  infeasible: "The links cannot meet this request",
  busy: "The links are busy; try again shortly",
  unavailable: "Not available at the moment",
  not_found: "Not found",
  conflict: "Refused",
  too_late: "Too late",
  too_early: "Too early",
  forbidden: "Not permitted",
  timeout: "No confirmation arrived",
};

// Any other pair of code and status is from a proxy, which cannot know whether the request took effect.
const statusByCode = {
  invalid: 400, unauthorized: 401, forbidden: 403, not_found: 404, conflict: 409, too_late: 409, too_early: 409,
  infeasible: 422, busy: 429, internal: 500, unavailable: 503, timeout: 504,
};

// A RequestError has a message for an operator. Unless isRefusal, the request may have taken effect.
class RequestError extends Error {
  constructor(code, message, { field, cancellations = [], confirmed_by, refusal_id } = {}) {
    super(message);
    Object.assign(this, { code, field, cancellations, confirmedBy: confirmed_by, refusalId: refusal_id, isRefusal: !["timeout", "internal", "no_answer"].includes(code) });
  }
}

function describeRefusal({ code, field, message, nearest }) {
  if (code === "unauthorized") return "The centre does not know this token.";
  if (code === "internal") return "The centre has a fault, which its log describes.";
  const suggestion = nearest ? ` The nearest possible plan executes in ${nearest.deadline} with a split risk of 1 in ${nearest.rounds}.` : "";
  return `${leadByCode[code] ?? "Refused"}: ${field ? `${field.replaceAll("_", " ")}: ` : ""}${message}.${suggestion}`;
}

// sendRequest sends a GET, or a POST if there is a body, and returns the decoded answer, which must have requiredField
// if that is given. Each object with an id gets requestedAtMs, by this computer's clock: its content is no older.
export async function sendRequest(path, body, requiredField) {
  const requestedAtMs = Date.now();
  let response, answer;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${getToken()}`, ...(body && { "Content-Type": "application/json" }) },
      body: body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.timeout(requestTimeoutMs),
    });
    answer = JSON.parse(await response.text(), (_, value) => (value?.id ? { ...value, requestedAtMs } : value));
  } catch {
    throw new RequestError("no_answer", "The centre does not answer.");
  }
  if (response.ok && (!requiredField || answer?.[requiredField] !== undefined)) return answer;
  if (statusByCode[answer?.code] === response.status) throw new RequestError(answer.code, describeRefusal(answer), answer);
  throw new RequestError("no_answer", `The centre does not answer: a proxy returned status ${response.status}.`);
}
