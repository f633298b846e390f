"""Rewrites a chat template's syntax tree, so that every operation on a value is a call of a symbolic.Run."""

from typing import Any

from jinja2 import nodes
from jinja2.visitor import NodeTransformer

from . import Refusal

# The variable that holds the Run.
RUN = "capline_run"

# These move values about, and never look into a text.
INERT = (
    *(nodes.Template, nodes.Assign, nodes.AssignBlock, nodes.Macro, nodes.With, nodes.Break, nodes.Continue),
    *(nodes.Name, nodes.NSRef, nodes.Const, nodes.TemplateData, nodes.List, nodes.Tuple, nodes.Dict),
)


def step(name: str, *operands: Any) -> Any:
    arguments = [each if isinstance(each, nodes.Expr) else nodes.Const(each) for each in operands]
    return nodes.Call(nodes.Getattr(nodes.Name(RUN, "load"), name, "load"), arguments, [], None, None)


def unsupported(node: Any) -> Refusal:
    return Refusal(f"its chat template has a {type(node).__name__} in line {node.lineno}, and Capline cannot tell what that does to a message")


class Rewriter(NodeTransformer):
    """Refuses each kind of node that it does not name."""

    def generic_visit(self, node: nodes.Node, *args: Any, **kwargs: Any) -> Any:
        if not isinstance(node, INERT):
            raise unsupported(node)
        return self.children(node)

    def children(self, node: nodes.Node) -> Any:
        return super().generic_visit(node)

    def arguments(self, node: Any) -> tuple[Any, Any]:
        if node.dyn_args or node.dyn_kwargs:
            raise unsupported(node)
        return nodes.List([self.visit(arg) for arg in node.args]), nodes.Dict([nodes.Pair(nodes.Const(arg.key), self.visit(arg.value)) for arg in node.kwargs])

    def visit_Output(self, node: Any) -> Any:
        return nodes.Output([step("printed", self.visit(part)) for part in node.nodes])

    def visit_Concat(self, node: Any) -> Any:
        return nodes.Concat([step("printed", self.visit(part)) for part in node.nodes])

    def visit_If(self, node: Any) -> Any:
        self.children(node)
        node.test = step("condition", node.test)
        return node

    visit_CondExpr = visit_If

    def visit_For(self, node: Any) -> Any:
        self.children(node)
        node.iter, node.test = step("sequence", node.iter), node.test and step("condition", node.test)
        return node

    def visit_Not(self, node: Any) -> Any:
        return nodes.Not(step("condition", self.visit(node.node)))

    def visit_And(self, node: Any) -> Any:
        return nodes.Getattr(type(node)(step("condition", self.visit(node.left)), step("condition", self.visit(node.right))), "value", "load")

    visit_Or = visit_And

    def visit_Pair(self, node: Any) -> Any:
        return nodes.Pair(step("key", self.visit(node.key)), self.visit(node.value))

    def visit_Add(self, node: Any) -> Any:
        return step("operate", node.operator, self.visit(node.left), self.visit(node.right))

    visit_Sub = visit_Mul = visit_Div = visit_FloorDiv = visit_Mod = visit_Pow = visit_Add

    def visit_Neg(self, node: Any) -> Any:
        return step("operate", "-", 0, self.visit(node.node))

    def visit_Compare(self, node: Any) -> Any:
        if len(node.ops) > 1:
            return step("chain", [each.op for each in node.ops], nodes.List([self.visit(each.expr) for each in (node, *node.ops)]))
        return step("operate", node.ops[0].op, self.visit(node.expr), self.visit(node.ops[0].expr))

    def visit_Getattr(self, node: Any) -> Any:
        return step("attribute", self.visit(node.node), node.attr)

    def visit_Getitem(self, node: Any) -> Any:
        return step("item", self.visit(node.node), self.visit(node.arg))

    def visit_Slice(self, node: Any) -> Any:
        return step("span", *(end and self.visit(end) for end in (node.start, node.stop, node.step)))

    def visit_Filter(self, node: Any) -> Any:
        if node.node is None:
            raise unsupported(node)
        return step("filter", node.name, self.visit(node.node), *self.arguments(node))

    def visit_Test(self, node: Any) -> Any:
        return step("test", node.name, self.visit(node.node), *self.arguments(node))

    def visit_Call(self, node: Any) -> Any:
        if isinstance(node.node, nodes.Getattr):
            return step("method", node.node.attr, self.visit(node.node.node), *self.arguments(node))
        return step("call", self.visit(node.node), *self.arguments(node))

    def visit_CallBlock(self, node: Any) -> Any:
        """The library's generation tag prints its body."""
        if not isinstance(node.call.node, nodes.ExtensionAttribute):
            raise unsupported(node)
        return nodes.Scope([self.visit(part) for part in node.body])
