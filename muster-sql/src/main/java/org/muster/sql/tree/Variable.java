package org.muster.sql.tree;

/** A column. Two variables are the same column only if they are the same object. */
public final class Variable implements Term {
  private final String name;
  private final SqlType type;
  private final Variety variety;

  public Variable(String name, SqlType type, Variety variety) {
    TreeMemory.addColumn();
    this.name = name;
    this.type = type;
    this.variety = variety;
  }

  /** A new column that can hold the term's values. */
  public static Variable holding(Term term) {
    return new Variable(
        term instanceof Variable variable ? variable.name : "value", term.type(), Variety.of(term));
  }

  @Override
  public SqlType type() {
    return type;
  }

  Variety variety() {
    return variety;
  }

  @Override
  public String toString() {
    return name;
  }
}
