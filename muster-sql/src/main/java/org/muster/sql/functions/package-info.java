/**
 * The scalar functions, one class for each family. Each checks its arguments' types, and writes the
 * call in terms of the engine's operators. {@link org.muster.sql.functions.Functions} finds one by
 * its name.
 */
package org.muster.sql.functions;
