/** The names of the options that every network call accepts. */
export const CALL_OPTIONS = ["timeoutMs", "signal"] as const;

/**
 * Returns an object with the values of source that a spread keeps, which is source if that is plain. Otherwise a spread
 * would lose its inherited values and getters. A getter that is not among names is unrelated, and is not called.
 */
export function flattenObject<T extends object>(source: T, names: readonly string[]): T {
  if (Object.getPrototypeOf(source) === Object.prototype) return source;
  const entries: [string, unknown][] = [];
  for (let owner: object | null = source; owner; owner = Object.getPrototypeOf(owner) as object | null)
    for (const [name, descriptor] of Object.entries(Object.getOwnPropertyDescriptors(owner)))
      if (name !== "__proto__" && (descriptor.enumerable === true || (descriptor.get && names.includes(name))))
        entries.push([name, Reflect.get(source, name)]);
  return Object.fromEntries(entries) as T;
}

/**
 * Returns a plain copy of options, which may be an instance of a class. Throws TypeError if options has a value that is
 * not among names or is null, so that no option is silently ignored. Only undefined selects a default, because null is
 * what a missing database value becomes.
 */
export function copyOptions<T extends object>(options: T, names: readonly (keyof T & string)[]): T {
  const type = Object.prototype.toString.call(options);
  if (type !== "[object Object]") throw new TypeError(`the options are ${type}, expected an object`);
  for (const [name, value] of Object.entries(flattenObject(options, [])))
    if (value !== undefined && !(names as readonly string[]).includes(name))
      throw new TypeError(`this call has no option ${name}, expected ${names.join(", ")}`);
  const copy: Record<string, unknown> = {};
  for (const name of names) {
    const value: unknown = options[name];
    if (value === null) throw new TypeError(`option ${name} is null, expected a value, or undefined for the default`);
    if (value !== undefined) copy[name] = typeof value === "function" ? value.bind(options) : value;
  }
  return copy as T;
}
