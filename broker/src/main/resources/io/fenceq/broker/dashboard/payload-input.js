// The form fields for a payload, which an operator enters as text or in Base64.

import { createElement } from "./dom.js";

const BASE64 = /^\s*[\w+/\n-]+={0,2}\s*$/;

/** Unless `fields` has an encoding, input that could be Base64 needs a choice, because the page shows bytes that way. */
export function createPayloadInput(label, fields, { isRequired }) {
  const [textChoice, base64Choice] = ["text", "base64"].map((value) =>
    createElement("input", { type: "radio", name: "encoding", value, checked: fields.encoding === value && "" }),
  );
  const oninput = () => (textChoice.required = BASE64.test(input.value));
  const attributes = { name: "payload", rows: 4, spellcheck: "false", required: isRequired && "", oninput };
  const input = createElement("textarea", attributes, fields.payload);
  oninput();
  return [
    createElement("label", label, input),
    createElement("label.choice", textChoice, "Text: sent as UTF-8, with LF for each line break"),
    createElement("label.choice", base64Choice, "Base64: sent as the bytes that it encodes"),
  ];
}

/** Returns the request's field for the form's `payload` and `encoding`. */
export function readPayloadFields({ payload, encoding }) {
  return encoding === "base64" ? { payloadBase64: payload.replace(/\s/g, "") } : { payload };
}
