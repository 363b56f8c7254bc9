export const IS_BROWSER = "document" in globalThis || "WorkerGlobalScope" in globalThis;
