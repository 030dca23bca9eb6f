/** The options that commands of several kinds share. */
package org.muster.cli.options;
